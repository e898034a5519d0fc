"""Flow control: pacing the uplink, and dividing the downlink among the peers that send to it."""
