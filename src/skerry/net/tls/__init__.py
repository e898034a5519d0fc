"""Who a peer is: certificates, the handshake, and the encrypted stream of frames."""
