"""The processes of one run, which send each other pickled values. They trust each other, so use a private network."""

import pickle
import socket
import threading
import time
from collections import defaultdict
from concurrent.futures import Future
from contextlib import suppress
from queue import SimpleQueue


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Mailbox:
    """Values by keys that begin with a kind and a pass. One may be waited for before it has come."""

    def __init__(self):
        self._lock, self._futures = threading.Lock(), defaultdict(Future)

    def put(self, key, value):
        with self._lock:
            if not self._futures[key].done():
                self._futures[key].set_result(value)

    def future(self, key):
        with self._lock:
            return self._futures[key]

    def get(self, key):
        return self.future(key).result()

    def forget(self, kind, before):
        with self._lock:
            for key in [key for key in self._futures if key[0] == kind and key[1] < before]:
                self._futures.pop(key).cancel()


class Mesh:
    """Process k listens on `port` + k of its host. `receive` gets each value, and None once its sender is gone."""

    def __init__(self, hosts, own, port, receive):
        self.own, self.count, self._receive = own, len(hosts), receive
        self._queues = [SimpleQueue() for _ in hosts]
        in_background(self._accept, socket.create_server((hosts[own], port + own), backlog=len(hosts)))
        for rank, host in enumerate(hosts):
            in_background(self._write, (host, port + rank), self._queues[rank])

    def send(self, ranks, *value):
        """Never waits."""
        pickled = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
        for rank in ranks:
            self._queues[rank].put(pickled)

    def _write(self, address, queue):
        while (peer := socket.socket()).connect_ex(address):
            peer.close()
            time.sleep(0.5)
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        peer.sendall(self.own.to_bytes(8))
        while pickled := queue.get():
            with suppress(OSError):
                peer.sendall(len(pickled).to_bytes(8))
                peer.sendall(pickled)

    def _accept(self, server):
        while True:
            in_background(self._read, server.accept()[0].makefile("rb"))

    def _read(self, stream):
        sender = int.from_bytes(stream.read(8))
        with suppress(OSError):
            while (size := int.from_bytes(stream.read(8))) and len(pickled := stream.read(size)) == size:
                self._receive(sender, pickle.loads(pickled))
        self._receive(sender, None)
