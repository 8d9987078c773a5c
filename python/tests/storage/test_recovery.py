"""Connections that stay open while the cluster loses commits."""

import contextlib
import shutil
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from cluster import Cluster
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.POSException import ReadConflictError

import winnow
from storage.databases import Databases, Partner, id_of
from winnow import api
from winnow_zodb import UnfinishedCommitError


def copy_running(cluster: Cluster, older: Path) -> None:
    with cluster.frozen("collector-1"), cluster.frozen("store-1"), cluster.frozen("ledger-1"):
        shutil.copytree(cluster.folder, older)


def go_back(cluster: Cluster, older: Path) -> None:
    cluster.command("down")
    shutil.rmtree(cluster.folder)
    older.rename(cluster.folder)
    cluster.command("up")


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

        go_back(cluster, tmp_path / "older")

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


@pytest.mark.timeout(900)
def test_a_loss_is_noticed_before_the_next_commit_and_by_a_transaction_in_parts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Cluster(tmp_path / "db", offset=150) as cluster, Databases(cluster) as databases:
        writer = databases.session()
        writer.put(paid=PersistentMapping(), shipped=PersistentMapping())
        # With no restart, the last commit that is kept has the same history as the lost one.
        copy_running(cluster, tmp_path / "older")
        with writer.manager:
            writer.root["paid"]["coins"] = 5
        copier = databases.session()
        copier.root["shipped"]["order"] = PersistentMapping(copier.root["paid"])
        go_back(cluster, tmp_path / "older")

        monkeypatch.setattr("winnow._parts._WEIGHT_OF_A_REQUEST", 4)
        with pytest.raises(ReadConflictError):
            copier.manager.commit()
    shutil.rmtree(tmp_path)


@pytest.mark.timeout(900)
def test_neither_a_lost_vote_nor_an_upload_that_lost_its_end_commits(tmp_path: Path) -> None:
    with Cluster(tmp_path / "db", offset=150) as cluster, Databases(cluster) as databases:
        session = databases.session()
        session.put(file=Blob(b"old"))
        database = session.db.storage._database
        commit = database.client.commit

        def lose_the_last_commit(writes: list[api.Write], *more: Any, **named: Any) -> Any:
            if not writes[-1].data:
                return commit(writes, *more, **named)
            copy_running(cluster, tmp_path / "older")
            reply = commit(writes, *more, **named)
            go_back(cluster, tmp_path / "older")
            return reply

        session.root["file"] = Blob(bytes(5 << 20))
        with (
            mock.patch.object(database.client, "commit", lose_the_last_commit),
            pytest.raises(ReadConflictError),
        ):
            session.manager.commit()
        session.manager.abort()

        def lose_the_vote_and_renew_it() -> None:
            go_back(cluster, tmp_path / "older")
            (vote,) = database.votes.get()._open
            with contextlib.suppress(winnow.UnavailableError):
                vote.renew()

        copy_running(cluster, tmp_path / "older")
        session.root["shipped"] = True
        session.manager.get().join(Partner(lose_the_vote_and_renew_it))
        with pytest.raises(UnfinishedCommitError):
            session.manager.commit()
    shutil.rmtree(tmp_path)


def test_an_object_loads_again_once_its_sweep_is_lost(databases: Databases) -> None:
    draft = PersistentMapping(text="back")
    databases.session().put(draft=draft)
    session = databases.session()
    session.db.storage._database.cache.forget_reclaimed([id_of(draft)])

    with session.manager:
        assert session.root["draft"]["text"] == "back"
