#!/usr/bin/env python3
"""timeline.py PERF_DATA STATUS_JSON REPORT_JSON: the cores that each role and suspect took in each second of a run.

Record with: perf record -k CLOCK_REALTIME -C 0-9 -F 99 -e cpu-clock -g
"""
import collections
import json
import re
import subprocess
import sys
from collections.abc import Iterator

FREQUENCY = 99
ROLES = ["postgres", "shard", "gateway", "meta", "swapper"]
SUSPECTS = {"plans": "pg_plan_query", "faults": "exc_page_fault", "guard": "shard/guard", "chkpts": "CheckpointerMain",
            "analyze": "analyze_rel", "syncs": "fdatasync", "exits": "do_exit", "garbage": "gcBgMark"}


def samples(path: str) -> Iterator[tuple[str, int, float, str]]:
    """Yields each sample's program, pid, time and stack."""
    command = ["perf", "script", "-i", path, "-F", "comm,pid,time,ip,sym"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as perf:
        assert perf.stdout
        lines: list[str] = []
        for line in perf.stdout:
            if line.strip():
                lines.append(line)
                continue
            if lines and (head := re.match(r"\s*(.*?)\s+(-?\d+)\s+([\d.]+):", lines[0])):
                yield head[1], int(head[2]), float(head[3]), "".join(lines[1:])
            lines = []


def main(perf_data: str, status_path: str, report_path: str) -> None:
    with open(status_path) as status, open(report_path) as saved:
        roles = {node["pid"]: node["role"] for node in json.load(status)["nodes"]}
        report = json.load(saved)
    counts: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for program, pid, at, stack in samples(perf_data):
        second = counts[int((at - report["start"]) // 1)]
        second[roles.get(pid, program)] += 1
        second.update(name for name, function in SUSPECTS.items() if function in stack)
    columns = ROLES + list(SUSPECTS)
    print("second  late%", *(f"{name:>8}" for name in columns))
    for i, tally in enumerate(report["seconds"]):
        late = 100 * tally["multi_shard"]["late"] / max(tally["multi_shard"]["due"], 1)
        print(f"{i:6} {late:6.1f}", *(f"{counts[i][name] / FREQUENCY:8.2f}" for name in columns))


if __name__ == "__main__":
    main(*sys.argv[1:])
