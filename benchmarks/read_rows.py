"""How fast, and in how much memory, `read_rows` takes in a large file.

Usage: python benchmarks/read_rows.py FOLDER parquet|csv|npy GIGABYTES
The size is that of the rows in float32. FOLDER needs room for four times as much.
"""

import multiprocessing
import resource
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from skerry import read_rows
from skerry.data.batches import shuffled

FEATURES, BLOCK_ROWS, BATCHES = 96, 100_000, 2000


def write(path, blocks):
    features = np.random.default_rng(0).standard_normal((BLOCK_ROWS, FEATURES), np.float32)
    labels = np.arange(BLOCK_ROWS) % 12
    if path.suffix == ".npy":
        np.save(path.with_name("label.npy"), np.tile(labels, blocks))
        np.lib.format.open_memmap(path, "w+", np.float32, (blocks * BLOCK_ROWS, FEATURES)).reshape(blocks, -1)[:] = (
            features.ravel()
        )
        return
    block = pa.table({f"x{column}": features[:, column] for column in range(FEATURES)} | {"label": labels})
    writer = pyarrow.csv.CSVWriter if path.suffix == ".csv" else pyarrow.parquet.ParquetWriter
    with writer(path, block.schema) as out:
        for _ in range(blocks):
            out.write_table(block)


def timed(what, job):
    began_s, began_cpu_s = time.perf_counter(), time.process_time()
    result = job()
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
    took_s, cpu_s = time.perf_counter() - began_s, time.process_time() - began_cpu_s
    print(f"{what}: {took_s:.3f} s, {cpu_s:.3f} CPU s, peak {peak_mb:.0f} MB")
    return result


def main(parent, form, gigabytes):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        path = Path(folder, f"rows.{form}")
        writing = multiprocessing.Process(
            target=write, args=(path, round(float(gigabytes) * 1e9 / 4 / FEATURES / BLOCK_ROWS))
        )
        writing.start()
        writing.join()
        timed(f"{path.name}, {path.stat().st_size / 1e9:.2f} GB, before reading", lambda: None)
        timed("first read", lambda: read_rows(path, cache=folder))
        rows = timed("later read", lambda: read_rows(path, cache=folder))
        batches = shuffled(rows, 32, [0], start=10**6)
        timed(f"resume among {len(rows):,} rows", lambda: next(batches))
        timed(f"{BATCHES} batches of 32", lambda: sum(len(next(batches)) for _ in range(BATCHES)))


if __name__ == "__main__":
    main(*sys.argv[1:])
