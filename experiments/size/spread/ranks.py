"""Processes on one or more machines that all run the same program, and swap their results."""

import os
import pickle
from datetime import timedelta

import torch
import torch.distributed as dist


class Ranks:
    """RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT are read from the environment, as `torchrun` sets them."""

    def __init__(self):
        self.own, self.count = int(os.environ.get("RANK", "0")), int(os.environ.get("WORLD_SIZE", "1"))
        if self.count > 1:
            dist.init_process_group("gloo", timeout=timedelta(minutes=15))

    def swap(self, parcels):
        """Parcel k goes to rank k. Returns what each rank has sent to this one."""
        if self.count == 1:
            return parcels
        pickled = {id(each): pickle.dumps(each) for each in {id(each): each for each in parcels}.values()}
        sent = [pickled[id(each)] for each in parcels]
        sizes = torch.tensor([len(each) for each in sent])
        dist.all_to_all_single(lengths := torch.empty_like(sizes), sizes)
        received = torch.empty(int(lengths.sum()), dtype=torch.uint8)
        joined = torch.frombuffer(bytearray().join(sent), dtype=torch.uint8)
        dist.all_to_all_single(received, joined, lengths.tolist(), sizes.tolist())
        return [pickle.loads(each.numpy()) for each in received.split(lengths.tolist())]

    def shared(self, value):
        return self.swap([value] * self.count)

    def at_first(self, value):
        """Every rank's value at the first rank, and None at the others."""
        return self.swap([value, *[None] * (self.count - 1)])

    def from_first(self, value):
        return self.shared(None if self.own else value)[0]
