# Firewalls that forget, and paths that drop full packets

**Decision:** no keepalives and no small packets by default. A site watches its kernel's timeouts, which costs nothing, and
dials again when a connection is stuck (`net/tcp.py`, `net/path_mtu.py`).

## The problem

Most exchanges of gossip use a connection that has been idle for many minutes. Behind a firewall that forgot connections
after 12 s, in a run scaled to match, sites made 61 of 128 exchanges. On a path that silently dropped packets over 1,400
bytes, `doctor` passed and the run left no model.

## Idle connections

Only the last row was built. The others were ruled out by arithmetic.

| Option | What it costs |
| --- | --- |
| Keepalives every 60 s to 50 neighbours | 22 MB of a real site's 1 GB, with or without a firewall. A shorter timeout still breaks it |
| Always dial anew after a pause | 2.8 kB a call, firewall or not |
| Probe a quiet connection before every call | A round trip. Passes rotate their trees, so some hop of nearly every pass would pay it |
| Trust connections until one fails | One lost exchange a site, and a dead peer looks the same |
| **Send at once, and dial again if the kernel times out on a quiet connection** | Nothing without a firewall. With one, a handshake and the first packets twice |

Any write starts the check, so an answer that was held for long is covered from the answering side. The caller repeats its
request on the new connection. Gossip is the exception: a turn is large and must not arrive twice, so it waits for a probe of
81 bytes.

One run each, 16 sites, with aligning, at `67a074d`:

| The firewall forgets after | Exchanges | Merge window | Upkeep a site | Preview a site |
| --- | --- | --- | --- | --- |
| 5 days | 128 | 47.5 T | 206 kB | 396 kB |
| 12 s | 125 | 47.9 T | 556 kB | 606 kB |

Handshakes took 1.7% of this run's 20 MB, about as much as the three exchanges that are missing. The same number of
handshakes is 0.04% of a real site's budget. The preview lost its first packets once on every connection.

A connection that has already outlived as long a pause, or carried a full packet, is no longer suspected of either. [Bad weather](weather.md#keeping-connections) says why.

## Full packets

Linux can search for a path's size, but only if root turns that on for the whole machine. An open connection's segments
cannot be shrunk.

| Option | What it costs |
| --- | --- |
| Always use packets of 1,280 bytes | 1% of all bytes everywhere, and narrower paths still fail |
| Pad every handshake to a full packet | 2 kB more for each, and a path may change later |
| **Dial with a smaller segment after two timeouts of a large one** | Nothing on a sound path |

An outage looks the same at first. So the size is blamed only if the new handshake succeeds and the old segment is then lost
once more. The steps are 1,220, 960 and 536 bytes, and a limit that two peers share is applied to all. No site can dial the
observer, so the observer always uses 1,220. The starter project now finishes on the 1,400-byte path, after 84 dropped packets
at four sites.
