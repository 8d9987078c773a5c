"""Connections that stay open while the cluster loses commits."""

import shutil
from pathlib import Path

import pytest
from cluster import Cluster
from persistent.mapping import PersistentMapping
from ZODB.POSException import ReadConflictError

from storage.databases import Databases


@pytest.mark.timeout(900)
def test_a_transaction_that_read_lost_commits_does_not_commit(tmp_path: Path) -> None:
    with Cluster(tmp_path / "db", offset=150) as cluster, Databases(cluster) as databases:
        writer = databases.session()
        writer.put(paid=PersistentMapping(), shipped=PersistentMapping())
        cluster.command("down")
        shutil.copytree(cluster.folder, tmp_path / "older")
        cluster.command("up")
        with writer.manager:
            writer.root["paid"]["order"] = PersistentMapping(coins=5)
        copier, linker = databases.session(), databases.session()
        copier.root["shipped"]["order"] = copier.root["paid"]["order"]["coins"]
        linker.root["shipped"]["order"] = linker.root["paid"]["order"]

        cluster.command("down")
        shutil.rmtree(cluster.folder)
        (tmp_path / "older").rename(cluster.folder)
        cluster.command("up")

        for session in copier, linker:
            with pytest.raises(ReadConflictError):
                session.manager.commit()
            session.manager.abort()
            assert session.root["paid"] == session.root["shipped"] == {}

        # A restart that loses nothing costs no transaction.
        copier.root["paid"]["later"] = 1
        cluster.command("down")
        cluster.command("up")
        copier.manager.commit()
        with writer.manager:
            assert writer.root["paid"] == {"later": 1}
    shutil.rmtree(tmp_path)
