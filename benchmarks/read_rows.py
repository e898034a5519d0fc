"""How fast, and in how much memory and disk, `read_rows` takes in a file with each of its options.

Usage: python benchmarks/read_rows.py FOLDER GIGABYTES [CASE ...]
The size is that of the rows in float32. FOLDER needs room for five times as much. Each case runs in a new process.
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
import torch

from skerry import read_rows

FEATURES, TURBINES, BLOCK_ROWS, BATCHES = 96, 20, 100_000, 500
NAMES = [f"x{column}" for column in range(FEATURES)]
WINDOWS = {"window": 24, "time": "at", "group": "turbine"}
CASES = {  # the file, its share of gaps, and the options
    "npy": ("rows.npy", 0, {"features": None}),
    "parquet": ("rows.parquet", 0, {}),
    "no-label": ("rows.parquet", 0, {"label": None}),
    "windows": ("rows.parquet", 0, WINDOWS),
    "drop": ("gaps.parquet", 1e-4, {"missing": "drop"}),
    "fill": ("gaps.parquet", 1e-4, {"missing": "fill"}),
    "filled-windows": ("gaps.parquet", 1e-4, {"missing": "fill", **WINDOWS}),
    "csv": ("rows.csv", 0, {}),
    "csv-cp1252": ("rows.csv", 0, {"encoding": "cp1252"}),
    "csv-drop": ("gaps.csv", 1e-4, {"missing": "drop"}),
    "csv-windows": ("rows.csv", 0, WINDOWS),
    "csv-zstd": ("rows.csv.zst", 0, {}),
}


def write(path, rows, gap_share):
    """Turbines take turns, as in a farm's export, so windows need every row moved."""
    rng, size = np.random.default_rng(0), min(rows, BLOCK_ROWS)
    features, labels = rng.standard_normal((size, FEATURES)).round(3).astype(np.float32), np.arange(size) % 12
    if path.suffix == ".npy":
        np.save(path.with_name("label.npy"), np.tile(labels, rows // size))
        array = np.lib.format.open_memmap(path, "w+", np.float32, (rows // size * size, FEATURES))
        array.reshape(rows // size, -1)[:] = features.ravel()
        return
    columns = {name: pa.array(features[:, at], mask=rng.random(size) < gap_share) for at, name in enumerate(NAMES)}
    columns |= {"label": labels, "turbine": [f"WTG{row % TURBINES}" for row in range(size)]}
    times = (pa.array((first + np.arange(size)) // TURBINES * 600, pa.timestamp("s")) for first in range(0, rows, size))
    blocks = [pa.table(columns | {"at": at}) for at in times][: rows // size]
    writer = pyarrow.parquet.ParquetWriter if path.suffix == ".parquet" else pyarrow.csv.CSVWriter
    with pa.output_stream(path) as stream, writer(stream, blocks[0].schema) as out:
        for block in blocks:
            out.write_table(block)


def timed(job):
    began_s = time.perf_counter()
    return job(), time.perf_counter() - began_s


def measure(case, path, options):
    with tempfile.TemporaryDirectory(dir=path.parent) as cache:
        options = {"features": NAMES, "cache": cache} | options
        _, first_s = timed(lambda: read_rows(path, **options))
        rows, later_s = timed(lambda: read_rows(path, **options))
        _, batches_s = timed(lambda: sum(len(rows.take(torch.randint(len(rows), (32,)))) for _ in range(BATCHES)))
        _, split_s = timed(rows.split)
        copy_bytes = sum(file.stat().st_size for file in Path(cache).glob("*/*"))
    print(
        f"{case}: {path.stat().st_size / 1e9:.4f} GB, {len(rows):,} rows, first call {first_s:.3f} s, later "
        f"{1e3 * later_s:.1f} ms, batch {1e3 * batches_s / BATCHES:.2f} ms, split {1e3 * split_s:.0f} ms, copy "
        f"{copy_bytes / 1e9:.4f} GB, peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000:.0f} MB",
        flush=True,
    )


def in_process(job, *arguments):
    process = multiprocessing.Process(target=job, args=arguments)
    process.start()
    process.join()


def main(parent, gigabytes, *cases):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        for case in cases or CASES:
            name, gap_share, options = CASES[case]
            if not (path := Path(folder, name)).exists():
                for old in Path(folder).iterdir():
                    old.unlink()
                in_process(write, path, round(float(gigabytes) * 1e9 / 4 / FEATURES), gap_share)
            in_process(measure, case, path, options)


if __name__ == "__main__":
    main(*sys.argv[1:])
