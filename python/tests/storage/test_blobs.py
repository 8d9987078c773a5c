import os
import random
import time
from pathlib import Path
from typing import Any

import pytest
from cluster import await_reclaimed, until
from ZODB.blob import Blob
from ZODB.POSException import ConflictError

from storage.databases import Databases, id_of
from winnow_zodb._blob_files import BlobFiles


def content(blob: Any) -> bytes:
    with blob.open() as file:
        return bytes(file.read())


def rewrite(blob: Any, data: bytes) -> None:
    with blob.open("w") as file:
        file.write(data)


def test_blobs_of_any_size_reach_another_machine(databases: Databases) -> None:
    contents = [random.randbytes(size) for size in (0, 1, 700_000, 700_000, 1 << 20, 9_000_000)]
    databases.session().put(all=[Blob(it) for it in contents])

    assert [content(it) for it in databases.session().root["all"]] == contents


def test_a_snapshot_keeps_the_old_content_until_it_is_reclaimed(databases: Databases) -> None:
    writer, client = databases.session(), databases.client
    writer.put(a=Blob(b"old"))
    (attachment,) = client.get(id_of(writer.root["a"])).refs
    (chunk,) = client.get(attachment).refs
    reader = databases.session(cache_size=0)
    with writer.manager:
        rewrite(writer.root["a"], b"new")

    assert content(reader.root["a"]) == b"old"
    await_reclaimed(client, chunk)
    with reader.manager:
        assert content(reader.root["a"]) == b"new"


def test_a_conflict_leaves_no_file(databases: Databases, tmp_path: Path) -> None:
    loser = databases.session(blob_dir=tmp_path)
    loser.root["a"] = Blob(b"lost")
    databases.session().put(a=None)

    with pytest.raises(ConflictError):
        loser.manager.commit()
    assert not [it for it in tmp_path.rglob("*") if it.is_file()]


def test_a_copy_that_was_removed_is_fetched_again(databases: Databases, tmp_path: Path) -> None:
    session = databases.session(blob_dir=tmp_path)
    session.put(a=Blob(b"kept"))
    Path(session.root["a"].committed()).unlink()

    assert content(session.root["a"]) == b"kept"


def test_the_folder_is_trimmed_from_the_longest_unused(tmp_path: Path) -> None:
    def keep(files: BlobFiles, id: int) -> Path:
        (tmp_path / "new").write_bytes(bytes(100))
        return files.keep(files.take(str(tmp_path / "new")), id, 1)

    roomy = BlobFiles(tmp_path, 1, 10_000)
    paths = [keep(roomy, id) for id in range(5)]
    for id, path in enumerate(paths):
        os.utime(path, (time.time() - 1000 + id, 0))
    assert roomy.find(0, 1) == paths[0]

    paths.append(keep(BlobFiles(tmp_path, 1, 300), 5))

    until(lambda: [it.exists() for it in paths] == [True, False, False, False, True, True])
