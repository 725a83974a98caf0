#!/usr/bin/env python3
"""Times "quarry sync", or rclone over S3, on a fresh cluster, and checks what has come back.

    DRIVER=compare/sync.py scripts/bench.sh quarry|rclone [SMALL_FILES [LARGE_MIB]]
"""
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

_, _, cluster, _, tool, *sizes = sys.argv
small_files, large_mib = [int(size) for size in sizes] + [100_000, 512][len(sizes):]
s3 = json.loads(Path(cluster).read_text())["s3"]
# Its default is four transfers, and several requests for each file.
RCLONE = "rclone sync --transfers 64 --checkers 64 --fast-list --checksum --s3-no-check-bucket --s3-no-head --s3-chunk-size 16M --config /dev/null"


def sync(step, source, target):
    command = [Path(__file__).parent.parent / "bin/quarry", "sync", "--cluster", cluster] if tool == "quarry" else RCLONE.split()
    names = [name if isinstance(name, Path) or tool == "quarry" else "q:" + name for name in (source, target)]
    os.sync()
    began = time.monotonic()
    subprocess.run(command + names, check=True, env=environment, stdout=subprocess.DEVNULL)
    print(f"{tool}: {step}: {time.monotonic() - began:.2f} s", flush=True)


with tempfile.TemporaryDirectory() as scratch:
    top = Path(scratch)
    environment = {
        "PATH": os.environ["PATH"], "HOME": scratch, "RCLONE_CONFIG_Q_TYPE": "s3", "RCLONE_CONFIG_Q_PROVIDER": "Other",
        "RCLONE_CONFIG_Q_ENDPOINT": s3["endpoint"], "RCLONE_CONFIG_Q_ACCESS_KEY_ID": s3["access_key"], "RCLONE_CONFIG_Q_SECRET_ACCESS_KEY": s3["secret_key"],
    }
    for kind, lengths in ("small", [random.randint(1, 8192) for _ in range(small_files)]), ("large", [large_mib << 20] * 4):
        paths = [top / kind / str(i % 10) / str(i % 500) / f"{i}.log" for i in range(len(lengths))]
        for path, length in zip(paths, lengths):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(length))
        remote, back = "default/" + kind, top / (kind + "-back")
        for state in "new", "unchanged", "grown":
            for path in paths[::1 if kind == "large" else 100] if state == "grown" else []:
                with path.open("ab") as file:
                    file.write(os.urandom(1024))
            sync(f"{kind}, {state}, up", top / kind, remote)
            sync(f"{kind}, {state}, down", remote, back)
        subprocess.run(["diff", "-rq", top / kind, back], check=True)
