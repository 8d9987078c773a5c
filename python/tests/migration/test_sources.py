"""A whole migration from each kind of database."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from BTrees.IOBTree import IOBTree
from cluster import Cluster, await_reclaimed
from persistent.mapping import PersistentMapping
from storage.databases import Session, id_of
from ZODB.blob import Blob
from ZODB.POSException import StorageError

import winnow
from migration.moving import KINDS, Move, contents


def edit(session: Session, stop: threading.Event) -> None:
    """It slows down, so that a slow machine is not given much more to do."""
    pauses = itertools.count(0.01, 0.005)
    while not stop.wait(next(pauses)):
        with session.manager:
            item = session.root["tree"][random.randrange(2500)]
            item["child"] = PersistentMapping(parent=item, file=Blob(random.randbytes(100)))
            with session.root["small"].open("w") as file:
                file.write(random.randbytes(10))


@pytest.mark.timeout(900)
@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::DeprecationWarning")
@pytest.mark.parametrize("kind", KINDS)
def test_a_database_moves_while_it_takes_commits(
    kind: str, cluster: Cluster, tmp_path: Path
) -> None:
    with Move(kind, cluster, tmp_path) as move:
        old = move.old()
        junk = PersistentMapping(file=Blob(b"junk"))
        old.put(tree=IOBTree({n: PersistentMapping(root=old.root) for n in range(2500)}), junk=junk)
        old.put(empty=Blob(b""), small=Blob(b"small"), large=Blob(random.randbytes(9_000_000)))
        garbage = {id_of(junk), id_of(junk["file"])}
        old.put(junk=None)

        stop = threading.Event()
        with ThreadPoolExecutor() as threads:
            editor = threads.submit(edit, Session(old.db), stop)
            try:
                output = move.run()
            finally:
                stop.set()
            editor.result()
        assert all(step in output for step in ("reading: ", "copying: 2,", "verifying: 2,"))
        with pytest.raises(StorageError, match="has not ended"):
            move.new()

        old.put(last=PersistentMapping(file=Blob(b"last")))
        expected = contents(old)
        old.db.close()
        assert f" {len(expected):,} reachable objects" in move.run("--finish")

        new = move.new()
        assert contents(new) == expected
        unreachable = move.listed("unreachable").keys()
        assert garbage <= unreachable
        assert not unreachable & expected.keys()
        assert not move.listed("dangling")
        new.put(added=PersistentMapping())
        assert id_of(new.root["added"]) > max(*expected, *unreachable)

        expected = contents(new)
        assert "migrated" in move.client.status().pause_reason
        move.run("--finish", "--release")
        move.client.operator.resume()
        for id in garbage:
            await_reclaimed(move.client, id)
            with pytest.raises(winnow.ReclaimedError):
                move.client.commit([winnow.api.Write(id=id)], request_id=f"own-ids/{id}")
        with pytest.raises(winnow.InvalidError):
            move.client.commit([winnow.api.Write(id=65_535)])
        assert contents(move.new()) == expected
        audit = move.client.operator.audit()
        assert audit.missed_orphans == audit.dangling_references == audit.index_mismatches == 0

        assert "has ended" in move.run("--finish")
        assert not move.client.status().pause_reason
        move.old().put(forgotten=1)
        assert "has taken commits since" in move.run("--finish", code=1)
