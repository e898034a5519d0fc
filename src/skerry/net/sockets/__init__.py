"""Linux's TCP sockets: their options, the listener, and the metering of every packet."""
