"""The cap on the bytes that a site sends."""
