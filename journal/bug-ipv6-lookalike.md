# An IPv6 stranger passed for a neighbour

**Found by** an independent test of the operator's tools.

**How it showed.** Sites were at `fd00:N::2`, and a port checker without a key at `fd00:6::2`. It was never shut out, and took 89% of what one site sent. That site never got the model.

**Cause.** The kernel's program compared only the last 32 bits of an address, while the listener forgot only a stranger's exact one. A pause also hit every address with the same last word.

**Fix.** The program hashes all 128 bits, keyed by the fleet's token. A stranger's call takes the fleet's door from every address with its hash, so not even a collision keeps one in.
Comparing four words for each of several hundred addresses would pass the size that older kernels allow a program.

**Test.** `tests/net/test_steering.py`.

**Cost.** 28 more instructions for an IPv6 SYN.
