"""Calls between sites.

The protocols use `peers` and `transport`. `tcp` implements the transport from four layers: `rpc` on `tls` on
`sockets`, with `flow` deciding when bytes may go. Only rehearsals use `link_emulator`.
"""
