"""The order of a migration's steps.

A round reads the old database's new transactions three times: to note each object's newest
revision, to copy only those, and to verify them. What it commits meanwhile is for the next round.
The rounds only prepare the end. Whether the copy is complete is for the final check to say.
"""

import contextlib
from collections.abc import Callable

from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._checklist import GONE, Checklist, Outcome, Step
from winnow_zodb.migrate._copying import Copier
from winnow_zodb.migrate._final_check import FinalCheck
from winnow_zodb.migrate._progress import Progress
from winnow_zodb.migrate._sources import RelStorageSource, Source
from winnow_zodb.migrate._target import HIGHEST_OID, Target
from winnow_zodb.migrate._verifying import Verifier

_REVISIONS_A_SAVE = 20_000


class Migration:
    def __init__(
        self,
        open_source: Callable[[], contextlib.AbstractContextManager[Source]],
        target: Target,
        checklist: Checklist,
    ) -> None:
        self._open_source = open_source
        self._target = target
        self._checklist = checklist

    def catch_up(self) -> None:
        """Repeats until a round fails to halve the work."""
        work = self._round(retry=True)
        while work and (left := self._round()) <= work // 2:
            work = left

    def check_early(self) -> None:
        with self._open_source() as source:
            if source.tells_changes:
                FinalCheck(source, self._target, self._checklist).prepare()
            else:
                print("Through ZEO, --finish compares every object. From its Data.fs it need not.")

    def check_finally(self, obstacles: list[Step], *, with_unreachable: bool) -> None:
        with self._open_source() as source:
            check = FinalCheck(source, self._target, self._checklist)
            check.run(obstacles, with_unreachable=with_unreachable)

    def refuse_running_source(self, last_at_start: int, *, vouched: bool) -> None:
        """Any commit since the command began shows that something still writes.

        The operator may vouch for an SQL server's sessions, which can be a pool's or a monitor's.
        """
        in_use = "the old database is still in use; stop all its other clients, and run this again"
        with self._open_source() as source:
            sql = isinstance(source, RelStorageSource)
            if not (sql and vouched) and source.is_open_elsewhere():
                hint = ". If none of its SQL sessions is a ZODB client, add --clients-stopped"
                raise MigrationError(in_use + hint if sql else in_use)
        # A client may have committed just before it left.
        with self._open_source() as source:
            if len({last_at_start, self._checklist["through"], source.last}) > 1:
                raise MigrationError(in_use)

    def mark(self) -> None:
        with Progress("walking from the root", "objects") as progress:
            for _ in self._checklist.mark():
                progress.add()
        self._checklist["reachable"] = progress.count
        self._checklist.save()

    def _round(self, *, retry: bool = False) -> int:
        with self._open_source() as source:
            if retry:
                self._retry(source)
            self._note(source)
            self._target.reserve(self._checklist.highest_id())
            parts = source, self._target, self._checklist
            work = self._pass(source, "copying", Step.NOTED, Copier(*parts))
            return work + self._pass(source, "verifying", Step.COPIED, Verifier(*parts))

    def _retry(self, source: Source) -> None:
        self._checklist.retry_reached_failures()
        for id, serial in self._checklist.without_blobs():
            if file := source.open_blob(id, serial):
                file.close()
                self._checklist.move([Outcome(id, Step.NOTED)])

    def _note(self, source: Source) -> None:
        checklist = self._checklist
        through = checklist["through"] or 0
        if source.last == through:
            return
        begun = through
        with Progress("reading", "revisions") as progress:
            for revision in source.revisions_after(through):
                if revision.serial != begun:
                    through, begun = begun, revision.serial
                if revision.id > HIGHEST_OID:
                    raise MigrationError(f"oid {revision.id:#x} is above {HIGHEST_OID:#x}")
                checklist.note(revision)
                progress.add(len(revision.data))
                if progress.count % _REVISIONS_A_SAVE == 0:
                    checklist["through"] = through
                    checklist.save()
        checklist["through"] = source.last
        checklist.save()

    def _pass(self, source: Source, name: str, step: Step, worker: Copier | Verifier) -> int:
        count, first, last = self._checklist.span(step)
        if count:
            with Progress(name, "objects", count) as progress:
                for revision in source.revisions(first, last):
                    if self._checklist.is_at(step, revision):
                        progress.add(worker.add(revision))
                worker.flush()
            # A pack took the rest. Each is garbage, or has a newer revision for the next round.
            self._checklist.move_all(step, Step.FAILED, GONE)
            self._checklist.save()
        return count
