"""The last run compares only what is in doubt, and still finds what a whole comparison would."""

import contextlib
import re
import shutil
from pathlib import Path

import pytest
import ZODB
from cluster import Cluster
from persistent.mapping import PersistentMapping
from storage.databases import Session, id_of
from ZODB.blob import Blob

import winnow
from migration.moving import Move, contents
from winnow_zodb.migrate._sources import CannotTellError, FileSource

pytestmark = pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::DeprecationWarning")

# The site's being open is noticed only after the comparison.
LEFT_OPEN = """
from winnow_zodb.migrate._sources import FileSource
answers = iter([False, True])
FileSource.is_open_elsewhere = lambda _: next(answers)
"""

# The rounds learn of nothing new.
BLIND = """
from winnow_zodb.migrate._sources import Source
Source._revisions_in = lambda *_: iter(())
"""


@pytest.mark.parametrize("kind", ["file", "relstorage", "relstorage-without-history"])
def test_it_finds_what_the_rounds_missed_without_reading_the_rest(
    kind: str, cluster: Cluster, tmp_path: Path
) -> None:
    with Move(kind, cluster, tmp_path) as move:
        old, client = move.old(), move.client
        edited, meddled, file = PersistentMapping(), PersistentMapping(), Blob(b"whole")
        rest = PersistentMapping({key: PersistentMapping() for key in range(300)})
        old.put(edited=edited, meddled=meddled, file=file, rest=rest)
        path = Path(file.committed())
        if kind == "file":
            path.chmod(0o600)
            path.write_bytes(b"who")
        move.run()

        path.chmod(0o600)
        path.write_bytes(b"whole")
        with old.manager:
            edited["child"] = PersistentMapping(file=Blob(b"new"))
        copy = client.get(id_of(meddled))
        client.commit([winnow.api.Write(id=copy.id, version=copy.version, data=b"meddled")])
        expected = contents(old)
        old.db.close()
        said = move.run("--finish", first=BLIND)

        assert "Every object is compared" not in said
        assert int(re.findall(r"what has changed: (\d+) objects", said)[-1]) < 20
        assert contents(move.new()) == expected


def test_it_compares_everything_when_it_cannot_tell(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        old, client = move.old(), move.client
        old.put(file=(file := Blob(b"content")))
        old.put(edits=1)
        move.run()
        old.db.pack()
        old.db.close()
        assert "has been packed" in move.run("--finish", code=1, first=LEFT_OPEN)

        move.run()
        piece = client.get(client.get(id_of(file)).refs[0])
        client.commit([winnow.api.Write(id=piece.id, version=piece.version, data=piece.data)])

        said = move.run("--finish", code=1)
        assert "something else has written" in said
        assert "were changed" in said


def test_a_relstorage_that_went_back_to_an_older_copy_is_noticed(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Without history, no transaction is missing, and the lost change has no row that is newer."""
    with Move("relstorage-without-history", cluster, tmp_path) as move:
        old, live, saved = move.old(), tmp_path / "sqlite", tmp_path / "saved"
        old.put(page=PersistentMapping(text="first"))
        old.db.close()
        shutil.copytree(live, saved)
        with (old := move.old()).manager:
            old.root["page"]["text"] = "lost"
        old.db.close()
        move.run()

        shutil.rmtree(live)
        saved.rename(live)
        (old := move.old()).put(later=1)
        old.db.close()

        assert "gives an older state" in move.run("--finish", code=1)


def test_a_run_after_a_pack_makes_the_end_short_again(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()
        old.put(file=Blob(b"garbage"))
        old.put(file=None)
        move.run()
        old.db.pack()
        old.db.close()
        move.run()

        assert "Every object is compared" not in move.run("--finish")


def test_two_packs_are_noticed_though_the_file_has_its_inode_again(tmp_path: Path) -> None:
    path, first = tmp_path / "Data.fs", tmp_path / "first"

    def write_and_pack(count: int) -> None:
        with contextlib.closing(ZODB.DB(str(path))) as db:
            Session(db).put(count=count)
            db.pack()

    write_and_pack(1)
    with contextlib.closing(FileSource(path, None)) as source:
        marks = list(source.marks())
    first.hardlink_to(path)
    write_and_pack(2)  # The root's new record comes to lie where its old one was.
    first.write_bytes(path.read_bytes())
    first.replace(path)

    with contextlib.closing(FileSource(path, None)) as source, pytest.raises(CannotTellError):
        list(source.changed_since(iter(marks)))
