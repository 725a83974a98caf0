#!/usr/bin/env python3
"""Writes journal/bugs/README.md, which lists the entries by subject. Run it after adding one.

An entry goes under the first subject whose words are in its title or its file's name, and otherwise under the one whose words it has most often.
"""
import pathlib
import re

SUBJECTS = {
    "Tests and tools": r"flak[ye]|simulation|tests?|benchmarks?|driver|checker|CI|linter",
    "The mount": r"mount\w*|sendfile|mmap|fuse|inodes?|ESTALE|fsync\(\)",
    "The console": r"console|browsers?|viewer",
    "Backups, restores and copies between clusters": r"backups?|backed|restor\w+|prun\w+|sync --from|sync from",
    "Syncing folders": r"syncs?|mirror\w*",
    "Retention, the trash and the audit trail": r"retention\w*|retain\w*|trash\w*|audit\w*|trail",
    "Searches and tails": r"search\w*|grep|tail -F|patterns?|line index",
    "Ingest and shippers": r"ingest\w*|shipp\w+|loki|otlp|bulk|fluent\w*|filebeat|logstash|vector",
    "S3 and media": r"S3|multipart|rclone|aws|boto\w*|hls|playlists?|ffmpeg|segments?|recordings?|cors",
    "Upgrades": r"upgrad\w+|version \d+|mixed|releases?|migrat\w+",
    "Keys, rights and hostile nodes": r"hostile|revo[kc]\w+|stolen|thief|tokens?|certificates?|rotation|authority|public|private|forg[e]\w?|signatures?|signed|rights?",
    "Expiry, rules and clocks": r"expir\w+|ttl|rules?|lifetimes?|clocks?|leap",
    "Memory and overload": r"memory|overload\w*|shed\w*|surges?|flood\w*|429|starv\w+|budgets?|heap|GiB",
    "Recovery and old disks": r"recover\w*|rollbacks?|rolled|witness\w*|panels?|timelines?|old disks?|marks?|resumed",
    "Leaders and consensus": r"leaders?|lead|raft|replicas?|elections?|votes?|voters?|snapshots?|meta nodes?|root group|roster|shards?",
    "Zones, repair and room": r"zones?|racks?|repair\w*|drain\w*|stripes?|fragments?|full|reclaim\w*|scrub\w*|quotas?|fsck|rot(ten)?|orphans?",
    "Repacking and slabs": r"repack\w*|swaps?|slabs?|merg\w+|stores?|chunks?|leases?|primers?|extents?",
    "Clients and the command line": r"command line|clients?|appender|producer|quarry \w+|flags?|commands?",
    "Writes, reads and names": r"appends?|writes?|reads?|renames?|links?|deletes?|listings?|requests?|retr\w+|gateways?",
}

folder = pathlib.Path(__file__).parent.parent / "journal" / "bugs"
words = {subject: re.compile(rf"\b(?:{pattern})\b", re.IGNORECASE) for subject, pattern in SUBJECTS.items()}
lines = {subject: [] for subject in SUBJECTS}
for path in sorted(folder.glob("*.md")):
    if path.name == "README.md":
        continue
    text = path.read_text(encoding="utf-8")
    title = text.partition("\n")[0].lstrip("# ")
    named = [subject for subject in SUBJECTS if words[subject].search(f"{title} {path.stem.replace('-', ' ')}")]
    subject = named[0] if named else max(list(SUBJECTS)[1:], key=lambda s: len(words[s].findall(text)))
    lines[subject].append(f"- [{title}]({path.name})\n")

index = "# The bugs, by subject\n\n`scripts/index-bugs.py` writes this page. It goes by an entry's words, so look under a neighbouring subject too.\n"
for subject in sorted(SUBJECTS):
    index += f"\n## {subject}\n\n" + "".join(lines[subject])
(folder / "README.md").write_text(index, encoding="utf-8")
