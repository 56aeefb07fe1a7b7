#!/usr/bin/env python3
"""Divides some processors' time among the kinds of a local cluster's processes.

kinds.py DIR FIRST-LAST SECONDS: for the cluster in DIR, on those processors.
Each kind gets cores running/cores waiting to run/thousands of switches a second/processes.
"""
import collections
import os
import sys
import time

Times = tuple[int, int, int]


def read(path: str) -> str:
    try:
        with open(path, errors="replace") as f:
            return f.read()
    except OSError:
        return ""


def kinds(top: str) -> dict[int, str]:
    titles = {int(p): read(f"/proc/{p}/cmdline").replace("\0", " ") for p in os.listdir("/proc") if p.isdigit()}
    parents = {p: int((read(f"/proc/{p}/stat").rpartition(")")[2].split() or [0, 0])[1]) for p in titles}
    standbys = {parents[p] for p, t in titles.items() if t.startswith("postgres:") and "startup" in t}
    standbys |= {parents.get(p, 0) for p in standbys}
    found = {}

    def ours(pid: int) -> bool:
        return pid > 1 and (top in titles.get(pid, "") or ours(parents.get(pid, 0)))

    for p, title in titles.items():
        if title.startswith("postgres:") and ours(p):
            side = "sb" if parents[p] in standbys else "p"
            names = {"walreceiver": "recv", "startup": "replay", "walsender": "send", "walwriter": "walw", "[local]": side + "_back"}
            found[p] = next((name for word, name in names.items() if word in title), side + "_aux")
        elif top in title and len(title.split()) > 1 and title.split()[1] in ("shard", "gateway", "meta"):
            role = title.split()[1]
            found[p] = role if role != "shard" else "sb_node" if p in standbys else "p_node"
        elif "postgres -" in title and ours(p):
            found[p] = "postmaster"
        elif not title and parents[p] == 2:
            found[p] = "kernel"
    return found


def times(pid: int) -> Times:
    try:
        rows = [read(f"/proc/{pid}/task/{t}/schedstat").split() or [0] * 3 for t in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        rows = []
    return sum(int(r[0]) for r in rows), sum(int(r[1]) for r in rows), sum(int(r[2]) for r in rows)


def machine(cpus: range) -> dict[str, float]:
    lines = [line.split() for line in read("/proc/stat").splitlines()]
    rows = [[int(n) for n in line[1:]] for line in lines if line[0] in {f"cpu{c}" for c in cpus}]
    columns = {"user": (0, 1), "sys": (2,), "idle": (3, 4), "irq": (5, 6), "steal": (7,)}
    totals = {name: sum(r[i] for r in rows for i in where) / 100 for name, where in columns.items()}
    totals["forks"] = next(float(line[1]) for line in lines if line[0] == "processes")
    disks = [line.split() for line in read("/proc/diskstats").splitlines() if line.split()[2].isalpha()]
    for name, column, unit in ("kwrites", 7, 1000), ("kflush", 18, 1000):
        totals[name] = sum(int(d[column]) for d in disks) / unit
    return totals


def main(top: str, cpus: range, seconds: float) -> None:
    samples, start = [], time.time()
    for at in start, start + seconds:
        time.sleep(max(0, at - time.time()))
        found = kinds(top)
        samples.append((time.time(), machine(cpus), {p: times(p) for p in found}))
    (began, whole0, each0), (ended, whole1, each1) = samples
    sums: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0, 0, 0])
    for p, kind in found.items():
        for i in range(3):
            sums[kind][i] += max(0, each1[p][i] - each0.get(p, (0, 0, 0))[i]) / (ended - began)
        sums[kind][3] += 1
    print(" ".join(f"{k}={(whole1[k] - whole0[k]) / (ended - began):.1f}" for k in whole1))
    print(" ".join(f"{k}={s[0] / 1e9:.1f}/{s[1] / 1e9:.0f}/{s[2] / 1e3:.0f}/{s[3]}" for k, s in sorted(sums.items()) if s[0] > 5e7))


first, last = sys.argv[2].split("-")
main(sys.argv[1], range(int(first), int(last) + 1), float(sys.argv[3]))
