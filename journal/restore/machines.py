#!/usr/bin/env python3
"""Archives the ticket sale across a split, and restores it onto three network namespaces with a kill at each stage.

Run as root, in a network namespace of its own, with a program built with -tags crashpoints:

    unshare -n journal/restore/machines.py PROGRAM
"""
import datetime
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time

PROGRAM = os.path.abspath(sys.argv[1])
WORK = pathlib.Path(tempfile.mkdtemp())
ARCHIVE, OLD, CRASH, CONFIG = WORK / "archive", WORK / "old", WORK / "crash", WORK / "sluice.yaml"
HOSTS = [f"198.18.0.{n}" for n in (1, 2, 3)]
SHARDS = 3
STAGES = ["begun", "fetched", "replayed", "promoted", "finished-one", "settled", "renewed", "released", "over"]
ENV = dict(os.environ, SLUICE_CRASH_DIR=str(CRASH))
NEW_ORDER = 1 << 40
# Each gives 0.
INVARIANTS = [
    "SELECT sum(balance - 1000000) FROM accounts",
    f"SELECT (SELECT count(*) FROM listings WHERE status = 'sold') - (SELECT count(*) FROM orders WHERE order_id >= {NEW_ORDER})",
    f"SELECT count(*) FROM (SELECT FROM orders WHERE order_id >= {NEW_ORDER} GROUP BY event_id, listing_id HAVING count(*) > 1) twice",
    f"SELECT count(*) FROM orders JOIN listings USING (event_id, listing_id) WHERE order_id >= {NEW_ORDER} AND status <> 'sold'",
    "SELECT count(*) FROM accounts a JOIN (SELECT account_id, count(*) n FROM orders GROUP BY 1) o USING (account_id) WHERE n <> order_count",
    "SELECT count(*) FROM (SELECT FROM holds GROUP BY event_id, listing_id HAVING count(*) > 1) twice",
    "SELECT count(*) FROM (SELECT FROM witness GROUP BY n HAVING count(*) <> 4) part",
]


def run(*args: object) -> str:
    return subprocess.run([str(a) for a in args], check=True, text=True, stdout=subprocess.PIPE).stdout


def sql(dsn: str, text: str) -> str:
    return run("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", dsn, "-c", text).strip()


def witness(dsn: str, log: list[tuple[float, float]], stop: threading.Event) -> None:
    """Commits across shards, and notes when each transaction began and was acknowledged."""
    with subprocess.Popen(["psql", "-XAt", "-v", "ON_ERROR_STOP=1", dsn], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as psql:
        assert psql.stdin and psql.stdout
        while not stop.wait(0.005):
            n, began = len(log), time.time()
            print("INSERT INTO witness VALUES " + ", ".join(f"({4 * n + i}, {n})" for i in range(4)) + ";", file=psql.stdin, flush=True)
            if psql.stdout.readline() != "INSERT 0 4\n":
                return
            log.append((began, time.time()))


def archive_a_sale() -> tuple[list[tuple[float, float]], float, set[str]]:
    """Returns the witness's log, a moment after the split, and the orders that had been seen before it."""
    dsn = run(PROGRAM, "up", "--dir", OLD, "--shards", SHARDS - 1, "--gateways", 1, "--archive", ARCHIVE, "--shared-buffers", "128MB").split()[0]
    bench = [PROGRAM, "bench", "pellbrook", "--dir", str(OLD), "--scale", "0.003", "-q"]
    run(*bench, "--step", "prepare")
    sql(dsn, "CREATE TABLE witness (id int PRIMARY KEY, n int); SELECT create_distributed_table('witness', 'id')")
    log: list[tuple[float, float]] = []
    stop = threading.Event()
    writer = threading.Thread(target=witness, args=(dsn, log, stop))
    writer.start()
    sale = subprocess.Popen([*bench, "--step", "run", "--rate", "1500", "--sessions", "100", "--exports", "0", "--duration", "60s"], stdout=subprocess.DEVNULL)
    time.sleep(8)
    run(PROGRAM, "split", 1, "--dir", OLD)
    seen = set(sql(dsn, f"SELECT order_id FROM orders WHERE order_id >= {NEW_ORDER}").split())
    time.sleep(15)
    moment = time.time()
    assert sale.poll() is None and writer.is_alive(), "the load has ended early"
    assert sale.wait() == 0, "the sale has failed its checks"
    stop.set()
    writer.join()
    run(PROGRAM, "down", "--dir", OLD)
    return log, moment, seen


def make_machines(holders: list["subprocess.Popen[bytes]"]) -> dict[str, list[str]]:
    """Returns each node's command."""
    run("ip", "link", "add", "switch", "up", "type", "bridge")
    run("ip", "address", "add", "198.18.0.254/24", "dev", "switch")
    run(PROGRAM, "secret", WORK / "secret")
    CONFIG.write_text(f"secret-file: {WORK}/secret\nmeta: [{', '.join(h + ':7000' for h in HOSTS)}]\nshards: {SHARDS}\nawait-restore: true\nshared-buffers: 128MB\n")
    nodes: dict[str, list[str]] = {}
    for letter, host in zip("abc", HOSTS):
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 1000"], stdout=subprocess.PIPE)
        holders.append(holder)
        assert holder.stdout and holder.stdout.readline()
        inside = ["nsenter", "-n", "-t", str(holder.pid)]
        run("ip", "link", "add", "to-" + letter, "up", "master", "switch", "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
        run(*inside, "sh", "-c", f"ip link set lo up; ip link set eth0 up; ip address add {host}/24 dev eth0")
        flags = {f"meta-{letter}": ["--addr", f"{host}:7000"], f"gateway-{letter}": ["--addr", f"{host}:6543"]}
        for s in range(SHARDS):
            flags[f"shard-{s}-{letter}"] = ["--shard", str(s), "--addr", f"{host}:{7100 + 2 * s}", "--pg-addr", f"{host}:{7101 + 2 * s}"]
        for name, own in flags.items():
            nodes[name] = [*inside, PROGRAM, name.split("-")[0], "--config", str(CONFIG), "--name", name,
                           "--data-dir", str(WORK / name), "--log-file", str(WORK / f"{name}.log"), *own]
    return nodes


def restore(moment: float, nodes: dict[str, list[str]], running: dict[str, "subprocess.Popen[bytes]"]) -> str:
    """Starts whatever has been killed again, and returns what the command last printed."""
    to = datetime.datetime.fromtimestamp(moment, datetime.timezone.utc).isoformat()
    while True:
        command = subprocess.Popen([PROGRAM, "restore", "--archive", str(ARCHIVE), "--to", to, "--config", str(CONFIG)],
                                   env=ENV, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        while command.poll() is None:
            for name, args in nodes.items():
                if name not in running or running[name].poll() is not None:
                    running[name] = subprocess.Popen(args, env=ENV)
            time.sleep(0.2)
        output = command.communicate()[0]
        print(output + f"-- exit {command.returncode}", flush=True)
        assert command.returncode in (0, -9)
        if command.returncode == 0:
            return output


def main() -> None:
    WORK.chmod(0o755)
    run("ip", "link", "set", "lo", "up")
    holders: list["subprocess.Popen[bytes]"] = []
    running: dict[str, "subprocess.Popen[bytes]"] = {}
    try:
        log, moment, seen = archive_a_sale()
        CRASH.mkdir()
        for stage in STAGES:
            (CRASH / f"restore-{stage}").touch()
        output = restore(moment, make_machines(holders), running)
        point = datetime.datetime.fromisoformat(re.findall(r"Restored the point at (\S+\.\d{6})", output)[0] + "+00:00").timestamp()
        dsn = output.split()[-1]
        for invariant in INVARIANTS:
            assert sql(dsn, invariant) == "0", invariant
        kept = int(sql(dsn, "SELECT count(*) / 4 FROM witness"))
        assert kept == int(sql(dsn, "SELECT max(n) + 1 FROM witness"))
        assert sum(acked < point for _, acked in log) <= kept <= sum(began < point for began, _ in log) < len(log)
        orders = set(sql(dsn, f"SELECT order_id FROM orders WHERE order_id >= {NEW_ORDER}").split())
        assert seen and seen <= orders
        run(PROGRAM, "bench", "pellbrook", "--dsn", dsn, "--scale", "0.003", "-q", "--rate", 500, "--sessions", 20, "--exports", 0, "--duration", "5s")
        missed = [stage for stage in STAGES if (CRASH / f"restore-{stage}").exists()]
        print(f"Right: {kept} of {len(log)} witnesses, {len(orders)} orders, {moment - point:.2f} s before the moment. Stages without a kill: {missed}")
    finally:
        subprocess.run([PROGRAM, "down", "--dir", str(OLD)], check=False)
        for process in [*running.values(), *holders]:
            process.terminate()
        for process in running.values():
            process.wait()
    shutil.rmtree(WORK)


main()
