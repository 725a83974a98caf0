#!/usr/bin/env python3
"""Measures what slow nodes do to appends, on real processes.

    scripts/stutter.py [options] [WHO:FAULT ...]

WHO    store (one with the open staging slab), witness, follower, leader, leaders (two of five), stores (all)
FAULT  20/100   stopped for 20 ms in every 100
       15~500   stopped at random, for 15 ms in every 500 on average
       disk30   each fsync takes 30 ms more (needs strace)
       none

Each case founds a cluster of five meta nodes with five replicas, and offers appends before the fault and during it.
It passes if no request fails and, from the fault's third second on, the p99 is at most 10 ms above that before.
A fault on all stores is only measured. The cluster's folder is made in TMPDIR.
"""
import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

NOTICE_SECONDS, ALLOWED_RISE_MS = 3, 10
CASES = [f"{who}:{fault}" for who in ("store", "witness", "follower", "leader") for fault in ("100/500", "20/100", "disk30")] + ["leaders:100/500"]


class Cluster:
    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.env = dict(os.environ, XDG_CONFIG_HOME=folder, QUARRY_CLUSTER=folder + "/c/cluster.json")

    def __enter__(self):
        o = self.options
        shape = ["--meta", "5", "--replicas", "5", "--store", str(o.stores), "--racks", str(o.racks)]
        self.up = subprocess.Popen([o.program, "up", "--dir", self.folder + "/c", "--listen", f"127.0.0.1:{o.port}", *shape],
                                   env=self.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        if not self.up.stdout.readline().startswith("ready"):
            sys.exit("the cluster did not start")
        with open(self.env["QUARRY_CLUSTER"]) as file:
            self.nodes = {node["name"]: node for node in json.load(file)["nodes"]}
        return self

    def __exit__(self, *_):
        self.up.terminate()
        self.up.wait()

    def ask(self, *arguments, **more):
        return subprocess.run([self.options.program, *arguments], env=self.env, capture_output=True, text=True, check=False, **more).stdout

    def load(self, seconds):
        result = json.loads(self.ask("bench", "appends", "--quick", "--rate", str(self.options.rate), "--files", "300", "--skew", "0",
                                     "--size", "1KiB", "--duration", f"{seconds}s", "--json"))
        if result["wrong_answers"]:
            sys.exit("an answer was wrong")
        return result

    def metrics(self, name, *prefixes):
        lines = urllib.request.urlopen(self.nodes[name]["http"] + "/metrics").read().decode().splitlines()
        return [sum(int(float(line.split()[1])) for line in lines if line.startswith(prefix)) for prefix in prefixes]

    def calls(self, name, route):
        return self.metrics(name, 'quarry_rpc_duration_seconds_count{route="store.%s"}' % route)[0]

    def hedging(self):
        return self.metrics("gateway-1", *(f"quarry_staging_{what}_total" for what in ("writes", "late", "hedges", "hedges_won", "laggards")))

    def stores(self):
        return [name for name in self.nodes if name.startswith("store")]

    def busiest(self, route):
        before = {name: self.calls(name, route) for name in self.stores()}
        time.sleep(0.2)
        return max(before, key=lambda name: self.calls(name, route) - before[name])

    def victims(self, who):
        if who == "stores":
            return self.stores()
        if who in ("store", "witness"):
            return [self.busiest("Append" if who == "store" else "Witness")]
        nodes = json.loads(self.ask("status", "--json"))["nodes"]
        metas = [name for _, name in sorted((node["leads"], node["name"]) for node in nodes if node["role"] == "meta")]
        return {"follower": metas[:1], "leader": metas[-1:], "leaders": metas[-2:]}[who]


@contextlib.contextmanager
def slow_disk(pid, ms):
    inject = f"inject=fsync,fdatasync:delay_exit={ms * 1000}"
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(pid), "-e", "trace=fsync,fdatasync", "-e", inject])
    try:
        yield
    finally:
        tracer.terminate()
        tracer.wait()


@contextlib.contextmanager
def stopping(pid, phase, draw):
    """Calls draw for the seconds of each stop, and of the run after it."""
    over = threading.Event()

    def work():
        runs = phase
        while not over.wait(runs):
            stands, runs = draw()
            os.kill(pid, signal.SIGSTOP)
            time.sleep(stands)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=work)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def fault_on(pid, fault, share):
    if fault == "none":
        return contextlib.nullcontext()
    if fault.startswith("disk"):
        return slow_disk(pid, int(fault[4:]))
    stands, period = (int(ms) / 1000 for ms in fault.replace("~", "/").split("/"))
    if "~" in fault:
        return stopping(pid, share * period, lambda: (random.expovariate(1 / stands), random.expovariate(1 / (period - stands))))
    return stopping(pid, share * period, lambda: (stands, period - stands))


def run_case(options, who, fault):
    with tempfile.TemporaryDirectory(prefix="quarry-stutter-") as folder, Cluster(options, folder) as cluster, contextlib.ExitStack() as faults:
        cluster.load(5)  # The shards gather at one leader.
        before = cluster.load(options.seconds // 2)["figures"]
        # The fault begins under a load, by which its victim is chosen.
        noticing = threading.Thread(target=cluster.load, args=(NOTICE_SECONDS + 1,))
        noticing.start()
        time.sleep(1)
        victims = cluster.victims(who)
        for i, name in enumerate(victims):
            faults.enter_context(fault_on(cluster.nodes[name]["pid"], fault, i / len(victims)))
        noticing.join()
        counts = cluster.hedging()
        result = cluster.load(options.seconds)
        counts = [now - then for then, now in zip(counts, cluster.hedging())]
    after = result["figures"]
    passed = after["append_failures"] == 0 and (who == "stores" or after["append_p99_ms"] <= before["append_p99_ms"] + ALLOWED_RISE_MS)
    waits = lambda f: "%5.1f %5.1f %5.1f" % (f["append_p50_ms"], f["append_p99_ms"], f["append_p999_ms"])
    print(f"{'ok  ' if passed else 'MISS'} {who:8} {fault:7} p50, p99, p99.9: {waits(before)} -> {waits(after)} ms; {after['append_failures']} failed;",
          "an append: %.0f µs in stores, %.0f in the gateway, %.2f kB written; %.1f cores stolen" % tuple(
              after.get(name, 0) for name in ("store_cpu_per_append_us", "gateway_cpu_per_append_us", "disk_writes_per_append_kb", "stolen_cores")))
    print("     %s; %d batches, %d late, %d hedged, %d won; %d laggards" % (" ".join(victims[:2]), *counts))
    print("     p99 of each second:", *("%.0f" % second["p99_ms"] for second in result["timeline"]), flush=True)
    return passed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES, metavar="WHO:FAULT")
    parser.add_argument("--program", default="bin/quarry")
    for name, default in (("port", 14400), ("rate", 500), ("seconds", 20), ("stores", 12), ("racks", 5)):
        parser.add_argument("--" + name, type=int, default=default, help=f"default {default}")
    options = parser.parse_args()
    passed = [run_case(options, *case.split(":")) for case in options.cases]
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
