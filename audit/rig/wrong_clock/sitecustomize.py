"""On PYTHONPATH, this sets a process's wall clock off by AUDIT_CLOCK_OFFSET_S, which needs no root."""

import os
import time

offset_s = float(os.environ["AUDIT_CLOCK_OFFSET_S"])
true_time = time.time
time.time = lambda: true_time() + offset_s
time.time_ns = lambda: int(time.time() * 1e9)
