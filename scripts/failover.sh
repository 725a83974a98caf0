#!/bin/sh
# Runs the append benchmark, and sends a signal to the meta node that leads most. The longest
# pause of a file (longest_pause_ms) and the longest append of that time say how long writes stopped.
#
#   scripts/failover.sh KILL --rate 40000
#   scripts/failover.sh STOP --rate 40000
#
# The signal comes after AFTER seconds, by default 15. A killed node is started again after AWAY seconds, by default 2, and a frozen
# one is woken after ten. The script prints how long it then takes to catch up. The variables of bench.sh apply.
set -eu
signal=$1 after=${AFTER:-15} away=${AWAY:-2}
shift
TMPDIR=$(mktemp -d)
export TMPDIR
python3 - "$signal" "$after" "$away" <<'END' &
import glob, json, os, re, signal, subprocess, sys, time, urllib.request

time.sleep(int(sys.argv[2]))
with open(glob.glob(os.environ["TMPDIR"] + "/*/cluster/cluster.json")[0]) as file:
    nodes = [node for node in json.load(file)["nodes"] if node["role"] == "meta"]


def metric(node, name):
    """Returns a figure of each group of a node."""
    with urllib.request.urlopen(node["http"] + "/metrics", timeout=30) as page:
        return {group: float(value) for group, value in re.findall(rf"^quarry_raft_{name}{{(.*)}} (.*)$", page.read().decode(), re.M)}


def applied(node):
    unapplied = metric(node, "unapplied_entries")
    return {group: count - unapplied.get(group, 0) for group, count in metric(node, "committed_entries_total").items()}


victim = max(nodes, key=lambda node: sum(metric(node, "leader").values()))
peer = next(node for node in nodes if node is not victim)
print(f"{victim['name']} leads {sum(metric(victim, 'leader').values()):.0f} groups, and gets SIG{sys.argv[1]}", flush=True)
cores = os.sched_getaffinity(victim["pid"]) if hasattr(os, "sched_getaffinity") else None
os.kill(victim["pid"], signal.Signals["SIG" + sys.argv[1]])
if sys.argv[1] == "STOP":
    time.sleep(10)
    os.kill(victim["pid"], signal.SIGCONT)
else:
    time.sleep(int(sys.argv[3]))
    subprocess.Popen(victim["argv"], preexec_fn=cores and (lambda: os.sched_setaffinity(0, cores)))  # "quarry up" ends it.
began, answered = time.monotonic(), None
while time.monotonic() < began + 60:
    try:
        own = applied(victim)
        answered = answered or time.monotonic()
        slack = 200  # A second of a busy shard.
        if own and all(count <= own.get(group, count) + slack for group, count in applied(peer).items()):
            print(f"{victim['name']} answered after {answered - began:.1f} s, and had caught up after {time.monotonic() - began:.1f} s", flush=True)
            break
    except OSError:
        pass
    time.sleep(0.1)
else:
    print(f"{victim['name']} has not caught up within a minute", flush=True)
END
fault=$!
trap 'kill $fault 2>/dev/null || true; rm -rf "$TMPDIR"' EXIT
"$(dirname "$0")/bench.sh" appends --duration "$((after + away + 18))s" --quick "$@"
