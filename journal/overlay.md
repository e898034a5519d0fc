# Reaching sites behind NAT, and paying for both directions

## The problem

Behind carrier-grade NAT no site can accept a connection, so no cell meets and nobody trains. We did not want to write NAT
traversal. Nebula is in Debian, needs no server beyond a relay, and has a certificate tool that `provision` can call.

## Direct tunnels or a relay

Nebula's usual configuration punches through where it can, keeps each tunnel open, and relays otherwise. The other choice
is to relay everything. `experiments/overlay/tunnels.py` builds both behind real NAT in network namespaces: nine sites,
of which one calls the other eight, with Nebula 1.6.1. Figures are the caller's IP bytes, by the router's counters.

| | Relay only | Direct, on a NAT that can be punched | Direct, on one that cannot |
| --- | --- | --- | --- |
| Added to a packet | 92 B | 60 B | 92 B |
| Idle, with 8 tunnels | 5.4 B/s | 55 B/s | 55 B/s |
| A first call, beyond its packets | 580 B | 670 B | 1,490 B |
| Calls after the relay crashed | 41 to 46 s late | At once | 41 to 46 s late |
| Calls after a peer crashed | 30 s late | 27 s late | 30 s late |

Direct tunnels cost 6.2 B/s for each neighbour, whether or not punching worked. With 50 neighbours and 72 h that is 80 MB
of a 1 GB budget, and 800 MB a month. They save 32 B a packet, about 30 MB of that budget, and only on a friendly NAT. A
relayed tunnel needs no keepalive of its own, because the one flow to the relay keeps the NAT's mapping. So we relay
everything. The price is that the fleet depends on the relay, which with direct tunnels it does only to find new peers.

## A long round trip

The kernel had no netem, so a small UDP proxy in front of the relay adds the delay. At 1.2 s:

| Nebula repeats a handshake after | A first call, beyond its packets | Took |
| --- | --- | --- |
| 100 ms, its default | 2,090 B | 6.5 s |
| Half a round trip | 1,590 B | 6.9 s |

We expected the default to cost several times more. We kept the longer interval for its quarter.

A second relay did not buy what we hoped. Without delay, calls went on at once when one relay died. At 1.2 s, one tunnel
never mended after a relay restarted, and another did not after its peer restarted while a relay died. With one relay all
mended within 57 s. Nebula's pull request 1270 describes relayed tunnels that never recover, and fixes that in a later
release, which we have not tried.

## The plan's allowance

The 92 B are a `packet_overhead`, so the meter counts them. In `tests/ops/test_overlay.py` four sites each sent 3.17 to
3.19 MB by the kernel's count, within 0.3% of their meters. Keepalives and handshakes are Nebula's own, and no meter of
ours sees them. The plan takes a bound for them off each budget before it plans anything else. Segments are 8% shorter
inside the tunnel than the forecast assumes. Their headers are metered, and cost about 1% more than forecast.

## Billing in both directions

A site can refuse to send, but not to receive. We considered charging received bytes to the ledger. A site that stood in
for failed peers would then go silent just when it has to download the result, which is the largest thing that it
receives. So with `billing = "both"` the plan halves what a site may send, and the meter is unchanged. Over the fleet, what
is received equals what is sent, so the fleet's bill is capped. One site's is not: it can pass its budget if it receives
more than its half plus what it left unsent, as by losing its disk again and again. Rehearsals on kernel links count both
directions, and fail such a site.
