"""`benchmarks.fleet window`, with the share of headers and a profile of every site's event loop.

    python -m experiments.merge.where_it_goes --sites 32 --passes 64

Profiling doubles a site's processor time, so do not read the windows.
"""

import cProfile
import os
import pstats
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.fleet import window
from skerry.lab.rehearsal.links import KernelLinks
from skerry.merge.merge import Merge
from skerry.net.packets import Packets

PROFILES = Path(tempfile.mkdtemp())
run, billed_bytes = Merge.run, KernelLinks.billed_bytes


async def profiled(self):
    profile = cProfile.Profile(time.thread_time)
    if self._context.me % 8 == 0:
        profile.enable()
    began = time.thread_time(), time.process_time()
    try:
        return await run(self)
    finally:
        profile.disable()
        if self._context.me % 8 == 0:
            profile.dump_stats(PROFILES / f"{os.getpid()}.profile")
        elif self._context.me % 8 == 1:
            print(
                f"event loop {time.thread_time() - began[0]:.1f} s, all {time.process_time() - began[1]:.1f} s",
                flush=True,
            )


def with_headers(self):
    sent_bytes, packets = self._network.sent_bytes(), sum(self._network.sent_packets())
    share = packets * Packets(0).header_bytes / sum(sent_bytes)
    print(f"{packets / len(sent_bytes):.0f} packets a site, whose headers are {share:.1%} of its bytes", flush=True)
    return billed_bytes(self)


if __name__ == "__main__":
    Merge.run, KernelLinks.billed_bytes = profiled, with_headers
    try:
        window(sys.argv[1:])
    finally:
        stats = pstats.Stats(*map(str, PROFILES.iterdir())).strip_dirs()
        stats.sort_stats("tottime").print_stats(35)
        stats.sort_stats("cumtime").print_stats(45)
