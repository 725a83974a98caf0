#!/usr/bin/env python3
"""Counts what each node of a running cluster does, from two readings of its metrics.

usage: scripts/census.py CLUSTER.JSON SECONDS

For each role it prints the calls that its nodes serve, their fsyncs and their CPU: a second on the
mean and on the busiest node, and for 1,000 appends on all of them together.
"""
import collections, concurrent.futures, json, re, ssl, sys, time, urllib.request

COUNTERS = {"quarry_rpc_duration_seconds_count": "calls", "quarry_disk_sync_duration_seconds_count": "fsyncs",
            "process_cpu_seconds_total": "CPU, ms", "quarry_gateway_appends_total": "appends"}
GAUGES = {"process_open_fds": "(descriptors)", "process_resident_memory_bytes": "(memory, MB)"}
SCALES = {"CPU, ms": 1e3, "(memory, MB)": 1e-6}


def read(node, trust):
    """Returns when a node answered and its counts, or None."""
    try:
        text = urllib.request.urlopen(node["http"] + "/metrics", timeout=10, context=trust).read().decode()
    except OSError as error:
        print(f"{node['name']} is left out: {error}", file=sys.stderr)
        return None
    counts = collections.Counter()
    for metric, labels, value in re.findall(rf"^({'|'.join(COUNTERS | GAUGES)})(\S*) (\S+)$", text, re.M):
        name = (COUNTERS | GAUGES)[metric]
        counts[name] += float(value) * SCALES.get(name, 1)
        if name == "calls":
            counts["calls " + labels.split('"')[1]] += float(value)
    return time.monotonic(), counts


def main(path, seconds):
    cluster = json.load(open(path, "rb"))
    nodes, trust = cluster["nodes"], ssl.create_default_context(cadata=cluster.get("ca"))
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        before = list(pool.map(lambda node: read(node, trust), nodes))
        time.sleep(float(seconds))
        after = list(pool.map(lambda node: read(node, trust), nodes))
    rows = collections.defaultdict(list)
    for node, old, new in zip(nodes, before, after):
        for name, value in new[1].items() if old and new else ():
            rate = value if name in GAUGES.values() else (value - old[1][name]) / (new[0] - old[0])
            rows[node["role"], name].append((rate, node["name"]))
    appends = sum(rate for rate, _ in rows.get(("gateway", "appends"), ()))
    print(f"{appends:<8.0f}{'appends a second':32}{'mean':>9}{'most':>9}  {'on':12}{'for 1,000':>10}")
    for (role, name), each in sorted(rows.items()):
        total, (most, busiest) = sum(rate for rate, _ in each), max(each)
        share = f"{total / appends * 1000:10.1f}" if appends and name not in GAUGES.values() else ""
        if most >= 1 or name in COUNTERS.values():
            print(f"{role:9}{name:31}{total / len(each):9.1f}{most:9.1f}  {busiest:12}{share}")


if len(sys.argv) != 3:
    sys.exit(__doc__)
main(*sys.argv[1:])
