"""Migrations that are killed, given wrong input, or of a flawed database."""

import itertools
import random
import signal
import zlib
from pathlib import Path

import pytest
from cluster import Cluster
from persistent.mapping import PersistentMapping
from storage.databases import Session, id_of
from ZODB.blob import Blob
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import POSKeyError

import winnow
from migration.moving import Move, contents, let_a_window_pass
from winnow_zodb._bodies import MARKER

# Dies just before or just after one of its commits and saves, with batches of three objects.
DYING = """
import itertools, os, winnow
from winnow_zodb.migrate import _checklist, _copying, _migration, _verifying
_copying.BATCH_OBJECTS = _verifying.BATCH_OBJECTS = _migration._REVISIONS_A_SAVE = 3
moments = itertools.count()
def moment():
    if next(moments) == {}:
        os.kill(os.getpid(), 9)
def mortal(step):
    return lambda *given, **named: (moment(), step(*given, **named), moment())[1]
winnow.Client.commit = mortal(winnow.Client.commit)
_checklist.Checklist.save = mortal(_checklist.Checklist.save)
"""

GARBLING = """
import winnow
commit = winnow.Client.commit
def garbled(client, writes, **named):
    for it in writes:
        it.data = it.data.replace(b"precious", b"previous")
    return commit(client, writes, **named)
winnow.Client.commit = garbled
"""

MEASURING = """
import atexit, pathlib
from winnow_zodb.migrate import _checklist
_checklist._TABLES += "PRAGMA cache_size = -256;"
atexit.register(lambda: print(pathlib.Path("/proc/self/status").read_text()))
"""


def store_raw(session: Session, oid: bytes, serial: bytes, record: bytes) -> None:
    storage, transaction = session.db.storage, TransactionMetaData()
    storage.tpc_begin(transaction)
    storage.store(oid, serial, record, "", transaction)
    storage.tpc_vote(transaction)
    storage.tpc_finish(transaction)


@pytest.mark.timeout(900)
def test_kills_packs_and_passing_windows_lose_nothing(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()
        old.put(large=Blob(random.randbytes(5_000_000)))
        for number in range(30):
            old.put(**{f"item{number}": PersistentMapping(file=Blob(b"%d" % number))})
        for moment in itertools.count():
            ended = move.attempt(first=DYING.format(moment))
            if ended.returncode == 0:
                break
            assert ended.returncode == -signal.SIGKILL, ended.stdout
            old.put(**{f"item{moment}": PersistentMapping(file=Blob(b"new"))})
            if moment % 6 == 0:
                old.db.pack()
            if moment in (20, 24):
                let_a_window_pass(move.client)
        assert moment > 24

        assert "still in use" in move.run("--finish", code=1)
        old.put(item0=PersistentMapping())
        old.db.undo(old.db.undoLog(0, 1)[0]["id"], old.manager.get())
        old.manager.commit()
        expected = contents(old)
        old.db.close()
        move.run()
        for moment in itertools.count():
            move.run("--finish", first=DYING.format(moment), code=-signal.SIGKILL)
            if not move.client.get(winnow.ROOT).data.startswith(MARKER):
                break
        # That kill came just after the last commit. Later runs skip to the seal, so count anew.
        assert not move.client.status().bodies_hold_ids
        for moment in itertools.count():
            ended = move.attempt("--finish", first=DYING.format(moment))
            if ended.returncode == 0:
                break
            assert ended.returncode == -signal.SIGKILL, ended.stdout
        assert move.client.status().bodies_hold_ids
        move.run("--finish", "--release")
        move.client.operator.resume()
        let_a_window_pass(move.client)
        assert contents(move.new()) == expected


def test_flaws_are_listed_and_those_that_lose_data_stop_it(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()
        holder, broken, absent = PersistentMapping(), PersistentMapping(), PersistentMapping()
        absent._p_oid, absent._p_jar = (70_000).to_bytes(8, "big"), old.connection
        holder["absent"] = absent
        lost, kept, text = Blob(b"lost"), Blob(b"precious"), PersistentMapping(it="precious")
        old.put(holder=holder, broken=broken, lost=lost, kept=kept, text=text)
        Path(lost.committed()).unlink()
        store_raw(old, broken._p_oid, broken._p_serial, b"no pickle")
        packed = b".z" + zlib.compress(old.db.storage.loadSerial(text._p_oid, text._p_serial))
        store_raw(old, text._p_oid, text._p_serial, packed)

        move.run(first=GARBLING, code=1)
        assert move.listed("failed").keys() == {id_of(broken), id_of(kept), id_of(text)}
        assert "not a plain pickle" in move.run(code=1)
        assert move.listed("failed").keys() == {id_of(broken)}
        old.put(broken=None)
        old.db.close()
        assert "another database may refer" in move.run("--finish", code=1)
        assert "--allow-missing-blobs" in move.run("--finish", "--release", code=1)
        assert "another migration has begun" in move.run("--work=other", code=1)
        move.run("--finish", "--release", "--allow-missing-blobs")
        assert "has been used" in move.run("--work=other", code=1)
        assert move.listed("missing-blobs").keys() == {id_of(lost)}
        assert move.listed("dangling") == {id_of(holder): hex(70_000)}

        new = move.new()
        with new.manager:
            new.root["holder"]["still"] = "writable"
        with pytest.raises(POSKeyError):
            new.root["holder"]["absent"]._p_activate()
        store_raw(new, absent._p_oid, bytes(8), new.db.storage.load(text._p_oid)[0])
        assert move.new().root["holder"]["absent"]["it"] == "precious"
        with pytest.raises(POSKeyError):
            new.root["lost"].open()
        assert (
            Path(new.root["kept"].committed()).read_text() == new.root["text"]["it"] == "precious"
        )


def test_a_damaged_older_or_other_file_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        old, path = move.old(), tmp_path / "Data.fs"
        old.put(file=Blob(b"a"))
        earlier = path.read_bytes()
        old.put(more=1)
        old.db.close()
        whole = path.read_bytes()

        path.write_bytes(earlier[:-8] + bytes(8) + whole[len(earlier) :])
        assert "may be damaged" in move.run("--finish", code=1)
        path.write_bytes(whole)
        move.source = ["Data.fs"]
        assert "--blob-dir" in move.run("--finish", code=1)
        move.run("--blob-dir=blobs")
        path.write_bytes(earlier)
        assert "has lost transactions" in move.run("--finish", code=1)
        restored = move.old()
        restored.put(other=1)
        restored.db.close()
        assert "has lost transactions" in move.run("--finish", code=1)
        (tmp_path / "Other.fs").write_bytes(whole)
        for source, refusal in (
            ("Other.fs", "is for the migration of"),
            ("Data.fs.index", "must be"),
        ):
            move.source = [source]
            assert refusal in move.run("--finish", code=1)

        path.write_bytes(whole)
        move.source = ["zope.conf"]
        move.client.operator.undo(move.client.status().tid)
        assert "has lost commits" in move.run("--finish", code=1)
        move.run("--finish")
        assert move.new().root["more"] == 1


@pytest.mark.timeout(900)
def test_its_memory_does_not_grow_with_the_database(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()

        def peak_kib_after_adding(thousands: int) -> int:
            for _ in range(thousands):
                items = [PersistentMapping() for _ in range(1000)]
                old.put(head=PersistentMapping(items=items, next=old.root.get("head")))
            return int(move.run(first=MEASURING).split("VmHWM:")[1].split()[0])

        small = peak_kib_after_adding(10)
        # A set of these oids would take 9 MiB.
        assert peak_kib_after_adding(120) < small + 3072
