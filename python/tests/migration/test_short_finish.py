"""The last run compares only what is in doubt, and still finds what a whole comparison would."""

import re
from pathlib import Path

import pytest
from cluster import Cluster
from persistent.mapping import PersistentMapping
from storage.databases import id_of
from ZODB.blob import Blob

import winnow
from migration.moving import Move, contents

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
