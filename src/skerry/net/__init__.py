"""Calls between sites: TLS, frames, pacing and who is reachable."""
