#!/usr/bin/env python3
"""Draws the plots of the journal from the tables in docs/plots/. It needs matplotlib."""
import csv, pathlib

import matplotlib.pyplot as plt

FOLDER = pathlib.Path(__file__).parent.parent / "docs" / "plots"
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "quarry", "axes.grid": True, "grid.alpha": 0.3,
                     "axes.spines.top": False, "axes.spines.right": False})


def table(name):
    """Returns a table's columns by their names."""
    rows = list(csv.DictReader(open(FOLDER / f"{name}.csv")))
    return {column: [float(row[column]) for row in rows] for column in rows[0]}


def save(figure, name):
    figure.tight_layout()
    figure.savefig(FOLDER / f"{name}.svg", metadata={"Date": None})


def idle():
    t = table("idle")
    figure, axes = plt.subplots(1, 2, figsize=(9, 3.2))
    for plot, column, label in zip(axes, ("cpu_ms_per_s", "messages_per_s"), ("CPU, ms a second", "messages sent a second")):
        for role, name in (("meta", "the busiest meta node"), ("gateway", "the gateway"), ("store", "a store")):
            plot.loglog(t["stores"], t[f"{role}_{column}"], "o-", label=name)
        plot.set(xlabel="stores", ylabel=label)
    axes[0].legend(frameon=False, loc="center left", bbox_to_anchor=(0, 0.55), fontsize=8)
    save(figure, "idle")


def sizes():
    t = table("sizes")
    figure, (latency, cost) = plt.subplots(1, 2, figsize=(9, 3.2))
    for stores in sorted(set(t["stores"])):
        pick = lambda column: [v for v, s in zip(t[column], t["stores"]) if s == stores]
        each = [rate / stores for rate in pick("appends_per_s")]
        latency.plot(each, pick("p99_ms"), "o-", label=f"{stores:.0f} stores")
        cost.plot(each, pick("server_cpu_us"), "o-")
    latency.axhline(50, color="grey", linestyle="--")
    latency.set(xlabel="appends a second for each store", ylabel="append p99, ms", ylim=0)
    cost.set(xlabel="appends a second for each store", ylabel="server CPU an append, µs", ylim=0)
    latency.legend(frameon=False, loc="upper right", fontsize=8)
    save(figure, "sizes")


def latency():
    t = table("latency")
    figure, plot = plt.subplots(figsize=(7, 3.6))
    for column, baseline, style, label in (("p99_ms", 0, "o-", "p99"), ("p50_ms", 0, "o-", "p50"), ("p99_ms", 1, "s", "p99 of v0.1.0")):
        runs = [i for i, kind in enumerate(t["baseline"]) if kind == baseline]
        plot.semilogy([t["appends_per_s"][i] for i in runs], [t[column][i] for i in runs], style, label=label)
    plot.axhline(50, color="grey", linestyle="--")
    plot.set(xlabel="appends a second", ylabel="append latency, ms", xlim=0)
    plot.legend(frameon=False, loc="upper left", fontsize=8)
    save(figure, "latency")


def timeline():
    t = table("timeline")
    minutes = [second / 60 for second in t["second"]]
    figure, (latency, backlog, stored) = plt.subplots(3, 1, figsize=(9, 6), sharex=True)
    latency.semilogy(minutes, t["p99_ms"], label="p99")
    latency.semilogy(minutes, t["p50_ms"], label="p50")
    latency.axhline(50, color="grey", linestyle="--")
    latency.set(ylabel="append, ms")
    latency.legend(frameon=False, ncol=2)
    backlog.plot(minutes, [files / 1000 for files in t["backlog_files"]])
    backlog.set(ylabel="backlog, 1,000 files", ylim=(0, 200))
    stored.plot(minutes, t["stored_gb"])
    stored.set(ylabel="on stores that answer, GB", xlabel="minutes")
    save(figure, "timeline")


def slow():
    t = table("slow")
    figure, plot = plt.subplots(figsize=(9, 3.4))
    for build, colour in (("before", "C1"), ("after", "C0")):
        for run in (1, 2, 3):
            plot.plot(t["second"], t[f"{build}_{run}_p99_ms"], color=colour, label=build if run == 1 else None)
    for second, label in ((51, "meta nodes and stores stutter"), (76, "a gateway too")):
        plot.axvline(second, color="grey", linewidth=0.8)
        plot.text(second + 0.5, 3, label, fontsize=8)
    plot.axhline(50, color="grey", linestyle="--")
    plot.set(xlabel="seconds (two peaks, of 1,139 and 418 ms, are cut off)", ylabel="append p99 of 5 s, ms", ylim=(0, 80))
    plot.legend(frameon=False, loc="upper center", ncol=2, fontsize=8)
    save(figure, "slow")


idle()
slow()
sizes()
timeline()
latency()
