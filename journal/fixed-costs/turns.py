#!/usr/bin/env python3
"""turns.py REPORT FIRST-LAST SECONDS VARIANT...: lets variants such as a1b20 take turns for as long as a run reports progress."""
import collections
import os
import re
import statistics
import struct
import sys
import time


ready: dict[str, list[int]] = collections.defaultdict(list)
current = [""]


def turn_to(variant: str) -> None:
    current[0] = variant
    values = [0] * 26
    for letter, number in re.findall(r"([a-z])(\d+)", variant):
        values[ord(letter) - ord("a")] = int(number)
    with open(os.environ["KNOBS"], "r+b") as f:
        f.write(struct.pack("26i", *values))


def seconds(count: int) -> list[tuple[str, ...]]:
    for _ in range(200):
        found = re.findall(r" s +(\d+) statements/s +(?:p50 +([\d.]+) ms +p99 +([\d.]+))?", open(sys.argv[1]).read())
        if len(found) >= count:
            return found
        for _ in range(10):
            time.sleep(0.005)
            ready[current[0]].append(int(open("/proc/loadavg").read().split()[3].split("/")[0]))
    return []


def counters() -> list[float]:
    first, last = map(int, sys.argv[2].split("-"))
    stat = {line.split()[0]: line.split()[1:] for line in open("/proc/stat")}
    cpus = [stat[f"cpu{c}"] for c in range(first, last + 1)]
    writes = sum(int(line.split()[7]) for line in open("/proc/diskstats") if line.split()[2].isalpha())
    return [sum(int(c[3]) + int(c[4]) for c in cpus) / 100, sum(int(c[7]) for c in cpus) / 100, int(stat["ctxt"][0]) / 1000, writes / 1000] + [
        (int(c[3]) + int(c[4])) / 100 for c in cpus
    ]


length, variants, at = int(sys.argv[3]), sys.argv[4:], len(seconds(1))
results: dict[str, list[list[float]]] = collections.defaultdict(list)
while True:
    for variant in variants:
        turn_to(variant)
        if not seconds(at + 1):
            break
        before = counters()
        if not (rows := seconds(at + length)[at + 1 : at + length]):
            break
        spent = [(a - b) / (length - 1) for a, b in zip(counters(), before)]
        results[variant].append([statistics.mean(float(r[i] or 0) for r in rows) for i in range(3)] + spent)
        at += length
    else:
        variants.reverse()
        continue
    break
turn_to("")
for variant, turns in results.items():
    rate, p50, p99, idle, stolen, switches, writes, *cpus = (statistics.mean(column) for column in zip(*turns))
    each = ",".join(f"{t[0] / 1000:.1f}" for t in turns)
    print(f"{variant} ({each}) {p50:.0f}/{p99:.0f}ms i{idle:.1f} st{stolen:.1f} sw{switches:.0f} wr{writes:.0f}", "rq" + ",".join(f"{q:.0f}" for q in statistics.quantiles(ready[variant], n=20)[0:13:4]))
