#!/usr/bin/env python3
"""Draws disk use through a burst: tools/disk_chart.py <docs/disk-use.csv >docs/disk-use.svg

The first row has two headings and then seconds from the window's end. Each other row is one run:
its release, its seed, and at each of those seconds the change in MB since the detach.
"""

import csv
import math
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from html import escape

WIDTH, HEIGHT = 760, 380
LEFT, RIGHT, TOP, BOTTOM = 64, 740, 48, 328
COLOURS = ("#d55e00", "#0072b2")


@dataclass(frozen=True)
class Run:
    release: str
    megabytes: Sequence[int]


@dataclass(frozen=True)
class Axis:
    ticks: range
    first_pixel: int
    last_pixel: int

    def pixel(self, value: int) -> int:
        share = (value - self.ticks[0]) / (self.ticks[-1] - self.ticks[0])
        return round(self.first_pixel + share * (self.last_pixel - self.first_pixel))


def ticks_around(values: Sequence[int], step: int) -> range:
    return range(min(values) // step * step, math.ceil(max(values) / step) * step + 1, step)


def text(x: int, y: int, words: str, anchor: str = "middle", colour: str = "#222") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def line(points: Sequence[tuple[int, int]], colour: str) -> str:
    path = " ".join(f"{x},{y}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="1.3"/>'


def grid(time: Axis, disk: Axis) -> Iterator[str]:
    yield text(LEFT, TOP - 22, "Disk use of all nodes: change since the detach, in MB", "start")
    yield text((LEFT + RIGHT) // 2, BOTTOM + 40, "Seconds from the end of the grace window")
    for change in disk.ticks:
        y = disk.pixel(change)
        yield line([(LEFT, y), (RIGHT, y)], "#e6e6e6" if change else "#999")
        yield text(LEFT - 8, y + 4, f"{change:,}", "end")
    for second in time.ticks:
        x = time.pixel(second)
        yield line([(x, TOP), (x, BOTTOM)], "#e6e6e6" if second else "#999")
        yield text(x, BOTTOM + 18, str(second))


def chart(seconds: Sequence[int], runs: Sequence[Run]) -> Iterator[str]:
    time = Axis(ticks_around(seconds, 10), LEFT, RIGHT)
    disk = Axis(ticks_around([mb for run in runs for mb in run.megabytes], 250), BOTTOM, TOP)
    colours = dict(zip(sorted({run.release for run in runs}), COLOURS, strict=True))
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"'
        f' viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">'
    )
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    yield from grid(time, disk)
    for run in runs:
        samples = zip(seconds, run.megabytes, strict=True)
        yield line([(time.pixel(s), disk.pixel(mb)) for s, mb in samples], colours[run.release])
    for place, (release, colour) in enumerate(colours.items()):
        x = RIGHT - 150 + 90 * place
        yield line([(x, TOP - 26), (x + 20, TOP - 26)], colour)
        yield text(x + 26, TOP - 22, release, "start", colour)


def main() -> None:
    header, *rows = csv.reader(sys.stdin)
    runs = [Run(row[0], [int(cell) for cell in row[2:]]) for row in rows]
    print("\n".join(chart([int(cell) for cell in header[2:]], runs)))


if __name__ == "__main__":
    main()
