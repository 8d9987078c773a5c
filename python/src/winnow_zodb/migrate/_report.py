"""What the last walk from the root found: a summary on standard output, and lists in files."""

import csv
from collections.abc import Iterable
from datetime import datetime, timezone
from pathlib import Path

from winnow_zodb._serials import oid_of, tid_of
from winnow_zodb.migrate._checklist import Checklist, Step


def write_list(path: Path, what: str, column: str, rows: Iterable[tuple[int, str, object]]) -> None:
    count = 0
    with path.open("w", newline="", encoding="utf-8") as file:
        lines = csv.writer(file, lineterminator="\n")
        lines.writerow(["oid", "class", column])
        for id, *rest in rows:
            lines.writerow([hex(id), *rest])
            count += 1
    print(f"{count:>13,} {what}" + (f": {path}" if count else ""))


def time_of(serial: int) -> str:
    time = datetime.fromtimestamp(tid_of(oid_of(serial)) / 1e6, timezone.utc)
    return f"{time:%Y-%m-%d %H:%M:%S} UTC"


def report(checklist: Checklist, folder: Path) -> None:
    def listed(name: str, what: str, column: str, rows: Iterable[tuple[int, str, object]]) -> None:
        write_list(folder / f"{name}.csv", what, column, rows)

    garbage = sum(size for _, _, size in checklist.unreachable()) / 1e6
    dangling = ((id, name, hex(target)) for id, name, target in checklist.dangling())
    no_blob, failed = checklist.needed_at(Step.NO_BLOB), checklist.needed_at(Step.FAILED)
    print(f"The old database, through its transaction of {time_of(checklist['through'] or 0)}:")
    print(f"{checklist['reachable']:>13,} reachable objects")
    listed("failed", "objects not copied and verified", "problem", failed)
    listed("missing-blobs", "blobs that have no file", "problem", no_blob)
    listed("dangling", "dangling references", "missing oid", dangling)
    listed(
        "unreachable", f"unreachable objects, {garbage:,.1f} MB", "bytes", checklist.unreachable()
    )
