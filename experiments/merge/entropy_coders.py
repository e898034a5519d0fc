"""Bits a value that general-purpose coders spend on one piece of heavy-tailed integers, beside the entropy."""

import zlib

import numpy as np

from skerry.tensors.planes import pack


def huffman_only(plane):
    stream = zlib.compressobj(1, zlib.DEFLATED, -15, 9, zlib.Z_HUFFMAN_ONLY)
    return stream.compress(plane.tobytes()) + stream.flush()


def main():
    random = np.random.default_rng(0)
    for count in (1750, 65536):
        for scale in (0.4, 0.85, 1.8, 3.5, 14):
            multiples = np.floor(random.laplace(scale=scale, size=count) + random.random(count)).astype(int)
            plane = np.minimum((multiples << 1) ^ (multiples >> 63), 255).astype(np.uint8)
            shares = np.unique_counts(plane).counts / count
            shipped, deflate = (8 * len(code) / count for code in (pack(plane[None]).body, huffman_only(plane)))
            print(f"{count} values: entropy {-shares @ np.log2(shares):.2f}, zstd {shipped:.2f}, deflate {deflate:.2f}")


if __name__ == "__main__":
    main()
