"""After a migration, neither the command nor the site takes for granted what was never copied."""

from pathlib import Path

import pytest
from cluster import Cluster
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.POSException import POSKeyError

from migration.moving import Move


def test_a_historical_connection_sees_no_copy_of_an_earlier_run(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()
        old.put(a=PersistentMapping(n=100), b=PersistentMapping(n=0))
        move.run()
        with old.manager:
            old.root["a"]["n"], old.root["b"]["n"] = 70, 30
        old.put(other=1)
        with old.manager:
            old.root["b"]["note"] = "paid"
        with old.manager:
            old.root["a"]["note"] = "first"
        moment = old.db.lastTransaction()
        with old.manager:
            old.root["a"]["note"] = "second"
        old.db.close()
        move.run("--finish")

        root = move.new().db.open(before=moment).root()

        assert root["b"]["n"] == 30
        with pytest.raises(POSKeyError):
            root["a"]._p_activate()


def test_a_mounted_database_is_not_taken_for_an_included_main_one(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        move.old().db.close()
        move.source = ["zope.conf"]
        (tmp_path / "more.conf").touch()
        main = "%include more.conf\n" + (tmp_path / "zope.conf").read_text()

        (tmp_path / "zope.conf").write_text(main.replace("mount-point /", "mount-point /sessions"))
        assert "%include" in move.run("--finish", code=1)

        (tmp_path / "zope.conf").write_text(main)
        assert "has ended" in move.run("--finish")


def test_a_second_finish_does_not_vouch_for_a_blob_that_the_first_left_out(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()
        old.put(file=Blob(b"content"))
        file = Path(old.root["file"].committed())
        old.db.close()
        away = file.rename(tmp_path / "away")
        move.run("--finish", "--allow-missing-blobs")
        away.rename(file)

        assert "missing-blobs.csv" in move.run("--finish", code=1)
        assert "compared nothing" in move.run("--finish", "--allow-missing-blobs")


# ZEO's client only logs what these steps raise.
FULL_DISK = """
import errno
from ZEO.ClientStorage import ClientStorage

step = ClientStorage.%(step)s

def on_a_full_disk(storage, oid, serial, *chunk):
    if not chunk or b"end" in chunk[0]:
        raise OSError(errno.ENOSPC, "No space left on device")
    step(storage, oid, serial, *chunk)

ClientStorage.%(step)s = on_a_full_disk
"""


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::DeprecationWarning")
def test_a_blob_that_zeo_downloads_in_part_is_neither_copied_nor_missing(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("zeo", cluster, tmp_path) as move:
        old, content = move.old(), bytes(200_000) + b"end"
        old.put(video=Blob(content))
        old.db.close()

        for step in "receiveBlobChunk", "receiveBlobStart", "receiveBlobStop":
            fault = FULL_DISK % {"step": step}
            said = move.run("--finish", "--allow-missing-blobs", code=1, first=fault)
            assert "could not be downloaded whole" in said
            assert "No space left" in said

        move.run("--finish")
        with move.new().root["video"].open() as file:
            assert file.read() == content
