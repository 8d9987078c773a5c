#!/usr/bin/env python3
"""Says where a run's time went: tools/time_table.py PHASES HOST.jsonl... >table.md

The logs are those of tools/machine_log.py. PHASES is a CSV file with one phase a row: its name, its
start and end in Unix time, a role, and 'space' or 'cpu'. A machine has finished the phase once the
role's space, or its CPU time, has made nine tenths of its change for good.
"""

import csv
import json
import math
import sys
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import median

FINISHED = 0.9
USES = ("nodes", "kernel", "other programs", "disk", "host", "idle")


@dataclass(frozen=True)
class Phase:
    name: str
    start: float
    end: float
    role: str
    signal: str


@dataclass(frozen=True)
class Sample:
    time: float
    seconds: Counter[str]
    signals: dict[str, Counter[str]]


@dataclass(frozen=True)
class Finish:
    host: str
    after: float
    change: int
    samples: Sequence[Sample]


def read_log(path: Path) -> Iterator[Sample]:
    """A node that has ended keeps its CPU time, so the totals never fall."""
    nodes: dict[str, list[float]] = {}
    for line in path.read_text().splitlines():
        logged = json.loads(line)
        nodes |= logged["nodes"]
        cores = logged["cores"]
        cpu: Counter[str] = Counter()
        for name, both in nodes.items():
            cpu[name.split()[0]] += round(1000 * sum(both))
        own = sum(user for user, _ in nodes.values())
        kernel = cores["system"] + cores["irq"] + cores["softirq"]
        uses = (own, kernel, cores["user"] + cores["nice"] - own, cores["iowait"], cores["steal"], cores["idle"])
        seconds = Counter({use: round(1000 * spent) for use, spent in zip(USES, uses)})
        yield Sample(logged["time"], seconds, {"cpu": cpu, "space": Counter(logged["space"])})


def between(samples: Sequence[Sample], start: float, end: float) -> Sequence[Sample]:
    first, last = (bisect_left(samples, time, key=lambda sample: sample.time) for time in (start, end))
    return samples[first:last + 1]


def finish(host: str, log: Sequence[Sample], phase: Phase) -> Finish:
    samples = between(log, phase.start, phase.end)
    signal = [sample.signals[phase.signal][phase.role] for sample in samples]
    changes = [value - signal[0] for value in signal]
    short = [i for i, change in enumerate(changes) if change * changes[-1] < FINISHED * changes[-1] ** 2]
    return Finish(host, samples[max(short, default=-1) + 1].time - phase.start, abs(changes[-1]), log)


def shares(machines: Sequence[Finish], start: float, seconds: float) -> list[str]:
    spent: Counter[str] = Counter()
    for machine in machines:
        samples = between(machine.samples, start, start + seconds)
        spent += samples[-1].seconds - samples[0].seconds
    return [f"{spent[use] / max(1, spent.total()):.0%}" for use in USES]


def rows(phase: Phase, logs: dict[str, list[Sample]]) -> Iterator[list[str]]:
    taking_part = {host: log for host, log in logs.items() if log[-1].signals["cpu"][phase.role]}
    order = sorted((finish(host, log, phase) for host, log in taking_part.items()), key=lambda it: it.after)
    half, most = (order[math.ceil(part * len(order)) - 1] for part in (0.5, 0.9))
    last = order[-1]
    times = [f"{it.after:.0f}" for it in (half, most, last)]
    yield [phase.name, *times, "", *shares(order, phase.start, most.after)]
    work = last.change / max(1, median(it.change for it in order))
    yield [f"… the last, {last.host}", "", "", "", f"{work:.1f}×", *shares([last], phase.start, last.after)]


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    with open(sys.argv[1], newline="", encoding="utf-8-sig") as file:
        phases = [
            Phase(name, float(start), float(end), role, signal)
            for name, start, end, role, signal in filter(None, csv.reader(file, skipinitialspace=True))
        ]
    logs = {path.stem: list(read_log(path)) for path in map(Path, sys.argv[2:])}
    heading = ["phase", "half, s", "90%, s", "last, s", "work against the median", *USES]
    for row in [heading, ["---"] * len(heading), *(row for phase in phases for row in rows(phase, logs))]:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
