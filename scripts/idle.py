#!/usr/bin/env python3
"""Starts a cluster with many stores on this machine, and measures it at rest (Linux only).

usage: scripts/idle.py QUARRY FOLDER PORT STORES [MORE FLAGS FOR "quarry up"]

It prints one line of JSON. A message is a write to a socket or file, as the kernel counts them.
"""
import collections, json, os, shutil, subprocess, sys, time

SETTLE_SECONDS, WATCH_SECONDS = 20, 40


def counters(pid):
    """Returns a process's CPU seconds, its writes, and the bytes in them."""
    cpu = sum(int(open(f"/proc/{pid}/task/{t}/schedstat").read().split()[0]) for t in os.listdir(f"/proc/{pid}/task"))
    io = dict(line.split(": ") for line in open(f"/proc/{pid}/io"))
    return cpu / 1e9, int(io["syscw"]), int(io["wchar"])


def sockets(pid):
    return sum(os.readlink(fd.path).startswith("socket:") for fd in os.scandir(f"/proc/{pid}/fd"))


def timed(*command):
    began = time.time()
    code = subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode
    return {"seconds": round(time.time() - began, 2), "exit": code}


def measure(quarry, cluster):
    nodes = json.load(open(cluster))["nodes"]
    time.sleep(SETTLE_SECONDS)
    before = [counters(node["pid"]) for node in nodes]
    time.sleep(WATCH_SECONDS)
    roles = collections.defaultdict(list)
    for node, old in zip(nodes, before):
        cpu, writes, sent = ((b - a) / WATCH_SECONDS for a, b in zip(old, counters(node["pid"])))
        anonymous = next(int(l.split()[1]) for l in open(f"/proc/{node['pid']}/status") if l.startswith("RssAnon"))
        roles[node["role"]].append({"cpu_ms_per_s": cpu * 1e3, "messages_per_s": writes, "bytes_per_s": sent,
                                    "sockets": sockets(node["pid"]), "memory_mb": anonymous / 1e3})
    result = {role: {key: {"mean": round(sum(n[key] for n in each) / len(each), 2), "max": round(max(n[key] for n in each), 2)}
                     for key in each[0]} for role, each in roles.items()}
    result["meta_bytes_to_start"] = sum(old[2] for node, old in zip(nodes, before) if node["role"] == "meta")
    result["commands"] = [{verb: timed(quarry, "--cluster", cluster, verb)} for verb in ("status", "status", "fsck")]
    return result


def main(quarry, folder, port, stores, *flags):
    os.mkdir(folder)
    began = time.time()
    up = subprocess.Popen([quarry, "up", "--dir", folder, "--listen", f"127.0.0.1:{port}", "--store", stores, *flags], stdout=subprocess.PIPE, text=True)
    try:
        if not any(line.startswith("ready") for line in up.stdout):
            sys.exit("the cluster did not start")
        started = {"stores": int(stores), "start_seconds": round(time.time() - began, 2)}
        print(json.dumps(started | measure(quarry, os.path.join(folder, "cluster.json"))))
    finally:
        up.terminate()
        up.wait()
        shutil.rmtree(folder)


if len(sys.argv) < 5:
    sys.exit(__doc__)
main(*sys.argv[1:])
