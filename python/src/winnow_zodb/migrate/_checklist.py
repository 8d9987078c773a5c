"""Every object of the old database, and how far it has come. It is in SQLite, not in memory."""

import enum
import sqlite3
import uuid
import zlib
from array import array
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import winnow
from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._sources import Marks, Revision


class Step(enum.IntEnum):
    NOTED = 0
    COPIED = 1
    NO_BLOB = 2
    """Its record is verified, but the old database has no file for it."""
    FAILED = 3
    VERIFIED = 4


GONE = "the old database no longer gives it"


class Outcome(NamedTuple):
    id: int
    step: Step
    problem: str = ""


_TABLES = """
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA cache_size = -16384;
    CREATE TABLE IF NOT EXISTS facts (name TEXT PRIMARY KEY, value);
    CREATE TABLE IF NOT EXISTS objects (
        id INTEGER PRIMARY KEY, serial INTEGER, checksum INTEGER, step INTEGER DEFAULT 0,
        bytes INTEGER, class TEXT DEFAULT '', refs BLOB DEFAULT x'', problem TEXT DEFAULT '');
    CREATE INDEX IF NOT EXISTS unverified ON objects (step, serial) WHERE step < 4;
    CREATE TABLE IF NOT EXISTS reached (turn INTEGER PRIMARY KEY, id INTEGER UNIQUE);
    CREATE TABLE IF NOT EXISTS dangling (id INTEGER, target INTEGER);
    CREATE TABLE IF NOT EXISTS marks (name BLOB PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS stamps (id INTEGER PRIMARY KEY, serial INTEGER, stamp TEXT);
    DROP TABLE IF EXISTS new_stamps;
    CREATE TABLE new_stamps (id INTEGER PRIMARY KEY, serial INTEGER, stamp TEXT);
    DROP TABLE IF EXISTS needed;
    CREATE TABLE needed (turn INTEGER PRIMARY KEY, id INTEGER UNIQUE);
"""
# The first term lets SQLite use the index.
_AT_STEP = "step < 4 AND step = ?"
_REACHED = "id IN (SELECT id FROM reached)"
_NEEDED = f"({_REACHED} OR id IN (SELECT id FROM needed))"


class Checklist:
    """A change lasts only after `save`. The cluster may therefore be ahead, but never behind."""

    def __init__(self, path: Path) -> None:
        self._file = sqlite3.connect(path, timeout=0)
        self._run = self._file.execute
        try:
            self._file.executescript(_TABLES)
            self["name"] = self["name"] or uuid.uuid4().hex
            self.save()
        except sqlite3.OperationalError as error:
            self._file.close()
            hint = "; another migration is using it" if "locked" in str(error) else ""
            raise MigrationError(f"{path}: {error}{hint}") from error

    def __getitem__(self, name: str) -> Any:
        return self._run("SELECT max(value) FROM facts WHERE name = ?", [name]).fetchone()[0]

    def __setitem__(self, name: str, value: int | str) -> None:
        self._run("REPLACE INTO facts VALUES (?, ?)", [name, value])

    def save(self) -> None:
        self._file.commit()

    def close(self) -> None:
        self._file.close()

    def note(self, revision: Revision) -> None:
        """Takes it for its object's newest. The checksum tells two of one transaction apart."""
        self._run(
            "REPLACE INTO objects (id, serial, checksum, bytes) VALUES (?, ?, ?, ?)",
            [revision.id, revision.serial, zlib.crc32(revision.data), len(revision.data)],
        )

    def is_at(self, step: Step, revision: Revision) -> bool:
        query = "SELECT checksum FROM objects WHERE id = ? AND serial = ? AND step = ?"
        row = self._run(query, [revision.id, revision.serial, step]).fetchone()
        return row is not None and row[0] == zlib.crc32(revision.data)

    def knows_newer_than(self, revision: Revision) -> bool:
        query = "SELECT 1 FROM objects WHERE id = ? AND serial > ?"
        return bool(self._run(query, [revision.id, revision.serial]).fetchone())

    def describe(self, id: int, size: int, class_name: str, refs: Iterable[int]) -> None:
        query = "UPDATE objects SET bytes = ?, class = ?, refs = ? WHERE id = ?"
        self._run(query, [size, class_name, array("q", refs).tobytes(), id])

    def move(self, outcomes: Iterable[Outcome]) -> None:
        query = "UPDATE objects SET step = ?, problem = ? WHERE id = ?"
        self._file.executemany(query, ((it.step, it.problem, it.id) for it in outcomes))

    def move_all(self, step: Step, to: Step, problem: str = "") -> None:
        self._run(f"UPDATE objects SET step = ?, problem = ? WHERE {_AT_STEP}", [to, problem, step])

    def retry_reached_failures(self) -> None:
        query = f"UPDATE objects SET step = ? WHERE {_AT_STEP} AND {_REACHED}"
        self._run(query, [Step.NOTED, Step.FAILED])

    def start_over(self) -> None:
        self._run("UPDATE objects SET step = ?", [Step.NOTED])

    def span(self, step: Step) -> tuple[int, int, int]:
        """How many objects are at this step, and their lowest and highest serials."""
        query = f"SELECT count(*), min(serial), max(serial) FROM objects WHERE {_AT_STEP}"
        count, first, last = self._run(query, [step]).fetchone()
        return count, first, last

    def highest_id(self) -> int:
        return int(self._run("SELECT max(id) FROM objects").fetchone()[0] or 0)

    def without_blobs(self) -> Iterator[tuple[int, int]]:
        return self._run(f"SELECT id, serial FROM objects WHERE {_AT_STEP}", [Step.NO_BLOB])

    def need(self, ids: Iterable[int]) -> None:
        """Queues objects for this run's walk of the old or the new database, each once."""
        self._file.executemany("INSERT OR IGNORE INTO needed (id) VALUES (?)", ([id] for id in ids))

    def needed_after(self, count: int, most: int) -> list[int]:
        """The first objects that were queued after so many others."""
        query = "SELECT id FROM needed WHERE turn > ? ORDER BY turn LIMIT ?"
        return [id for (id,) in self._run(query, [count, most])]

    def need_unverified(self) -> None:
        self._run("INSERT OR IGNORE INTO needed (id) SELECT id FROM objects WHERE step < 4")

    def need_nothing(self) -> None:
        self._run("DELETE FROM needed")

    def excuse_unneeded(self) -> None:
        """After a walk of everything. These were packed away, and nothing refers to them."""
        unneeded = "step < 4 AND id NOT IN (SELECT id FROM needed)"
        self._run(f"UPDATE objects SET step = ? WHERE {unneeded}", [Step.VERIFIED])
        self._run("DELETE FROM stamps WHERE id NOT IN (SELECT id FROM needed)")

    # The old database, as the last comparison that came to its end found it.

    def stamp(self, id: int, serial: int, stamp: str) -> None:
        """It counts only once the comparison has ended."""
        self._run("REPLACE INTO new_stamps VALUES (?, ?, ?)", [id, serial, stamp])

    def stamps(self) -> Iterator[tuple[int, int, str]]:
        return self._run("SELECT id, serial, stamp FROM stamps")

    def marks(self) -> Marks:
        return self._run("SELECT name, value FROM marks ORDER BY rowid")

    def keep_marks_and_stamps(self, marks: Marks) -> None:
        self._run("DELETE FROM marks")
        self._file.executemany("INSERT INTO marks VALUES (?, ?)", marks)
        self._run("DELETE FROM stamps WHERE id IN (SELECT id FROM needed)")
        self._run("REPLACE INTO stamps SELECT * FROM new_stamps")
        self._run("DELETE FROM new_stamps")

    def mark(self) -> Iterator[int]:
        """Walks from the root, and gives each object as it is reached."""
        self._run("DELETE FROM reached")
        self._run("DELETE FROM dangling")
        self._run("INSERT INTO reached VALUES (1, ?)", [winnow.ROOT])
        query = "SELECT turn, id, refs FROM reached JOIN objects USING (id) WHERE turn > ?"
        turn = 0
        while row := self._run(f"{query} ORDER BY turn LIMIT 1", [turn]).fetchone():
            turn, id, refs = row
            for target in array("q", refs):
                if self._run("SELECT 1 FROM objects WHERE id = ? AND bytes", [target]).fetchone():
                    self._run("INSERT OR IGNORE INTO reached (id) VALUES (?)", [target])
                else:
                    self._run("INSERT INTO dangling VALUES (?, ?)", [id, target])
            yield id

    def is_reached(self, id: int) -> bool:
        return bool(self._run("SELECT 1 FROM reached WHERE id = ?", [id]).fetchone())

    # What the last mark found: each object's id and class, and one more fact.

    def unreachable(self) -> Iterator[tuple[int, str, int]]:
        return self._run(f"SELECT id, class, bytes FROM objects WHERE bytes AND NOT {_REACHED}")

    def dangling(self) -> Iterator[tuple[int, str, int]]:
        return self._run("SELECT id, class, target FROM dangling JOIN objects USING (id)")

    def parents_of_missed(self) -> Iterator[tuple[int, list[tuple[int, str]]]]:
        """Those that it reached and this run's walk did not, with their classes, by old parent."""
        known = "FROM reached JOIN objects USING (id)"
        missed = f"SELECT id, class {known} WHERE id = ? AND id NOT IN (SELECT id FROM needed)"
        for parent, refs in self._run(f"SELECT id, refs {known}"):
            if children := [row for id in array("q", refs) for row in self._run(missed, [id])]:
                yield parent, children

    def needed_at(self, step: Step) -> Iterator[tuple[int, str, str]]:
        """Those that it reached, and those of the final check."""
        query = f"SELECT id, class, problem FROM objects WHERE {_AT_STEP} AND {_NEEDED}"
        return self._run(query, [step])
