#!/usr/bin/env python3
"""Reduces the sample file of `rangefill workload run` to one histogram per second, which is small enough to copy.

Usage: latencies.py < samples > latencies.txt. A line has the second in which the statements were scheduled, read or write,
their latency in milliseconds, rounded by at most 2.5%, or -1 if they failed, and their count.
"""

import collections
import math
import sys

BUCKET_RATIO = 1.05
FAILED = -1


def print_histograms() -> None:
    counts: collections.Counter[tuple[int, str, float]] = collections.Counter()
    for line in sys.stdin:
        # A running client has not finished its last line.
        if line.endswith("\n"):
            unix_milliseconds, latency_microseconds, is_write, is_served = line.split()
            bucket = round(math.log(max(int(latency_microseconds), 1) / 1000, BUCKET_RATIO))
            counts[int(unix_milliseconds) // 1000, "write" if is_write == "true" else "read", BUCKET_RATIO**bucket if is_served == "true" else FAILED] += 1
    for (second, statement_class, milliseconds), count in sorted(counts.items()):
        print(second, statement_class, f"{milliseconds:.4g}", count)


if __name__ == "__main__":
    print_histograms()
