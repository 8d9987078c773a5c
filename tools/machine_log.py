#!/usr/bin/env python3
"""Logs what this machine does, one line of JSON a second: tools/machine_log.py DIR >HOST.jsonl

DIR holds the nodes' folders. All figures but 'time' and 'space' are totals, and times are in seconds.
tools/time_table.py turns the logs of a run into a table.
"""

import json
import os
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NODE_MARKER = b"-Dwinnow.node="
SECTOR = 512


def rows(path: str | Path) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def role(folder: str) -> str:
    return Path(folder).name.split("-")[0]


def cores() -> dict[str, float]:
    return {state: int(ticks) / TICKS for state, ticks in zip(CORE_STATES, rows("/proc/stat")[0][1:])}


def programs(data: Path) -> dict[str, list[int]]:
    """The user and system ticks of each of the folder's nodes, by its role and pid."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for word in (process / "cmdline").read_bytes().split(b"\0"):
                if word.startswith(NODE_MARKER + bytes(data)):
                    fields = (process / "stat").read_text().rpartition(")")[2].split()
                    found[f"{role(word.decode())} {process.name}"] = [int(fields[11]), int(fields[12])]
    return found


def disks() -> dict[str, int]:
    whole = [row for row in rows("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    return {
        "read": SECTOR * sum(int(row[5]) for row in whole),
        "written": SECTOR * sum(int(row[9]) for row in whole),
    }


def sent() -> dict[str, list[int]]:
    """The bytes and packets that each interface has sent."""
    return {row[0]: [int(row[9]), int(row[10])] for row in rows("/proc/net/dev")[2:] if row[0] != "lo"}


def space(data: Path) -> dict[str, int]:
    used: Counter[str] = Counter()
    for node in data.iterdir():
        for folder, _, files in os.walk(node):
            for name in files:
                with suppress(FileNotFoundError):
                    used[role(node.name)] += SECTOR * os.stat(f"{folder}/{name}").st_blocks
    return used


def main() -> None:
    if len(sys.argv) != 2 or not Path(sys.argv[1]).is_dir():
        sys.exit(__doc__)
    data = Path(sys.argv[1]).resolve()
    while True:
        time.sleep(1 - time.time() % 1)
        sample = {
            "time": round(time.time(), 2),
            "cores": cores(),
            "nodes": {name: [ticks / TICKS for ticks in both] for name, both in programs(data).items()},
            "disks": disks(),
            "sent": sent(),
            "space": space(data),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
