"""Several processes on one database, while nodes and processes are killed."""

import contextlib
import multiprocessing
import os
import random
import shutil
import signal
import uuid
from pathlib import Path
from typing import Any

import pytest
import ZODB
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from cluster import Cluster, until
from persistent.mapping import PersistentMapping
from transaction.interfaces import TransientError
from ZODB.blob import Blob

from storage.databases import Databases, Partner, Session
from winnow_zodb import WinnowStorage

SPAWN = multiprocessing.get_context("spawn")
ACCOUNTS = 12


class VotedNoError(Exception):
    pass


def transfer(session: Session, partners_file: Path, acknowledged: Any) -> None:
    """Moves a coin and keeps a receipt. The partner commits in its vote, or else votes no."""
    known = acknowledged.value
    transaction, root = session.manager.begin(), session.root
    assert root["count"]() >= known, "a transaction missed a commit from before its start"
    assert sum(it["coins"] for it in root["accounts"]) == 0, "a snapshot was torn"
    assert sum(it["moves"] for it in root["accounts"]) == 2 * root["count"]()

    name, pair = uuid.uuid4().hex, random.sample(range(ACCOUNTS), 2)
    for number, coins in zip(pair, (-1, 1), strict=True):
        root["accounts"][number]["coins"] += coins
        root["accounts"][number]["moves"] += 1
    root["receipts"][name] = Blob(bytes(pair))
    root["count"].change(1)

    def vote() -> None:
        if random.random() < 0.2:
            raise VotedNoError
        with partners_file.open("a") as file:
            file.write(name + "\n")

    transaction.join(Partner(vote))
    session.manager.commit()
    with acknowledged.get_lock():
        acknowledged.value += 1


def work(urls: list[str], token: str, partners_file: Path, acknowledged: Any, stop: Any) -> None:
    with contextlib.closing(ZODB.DB(WinnowStorage(urls, token, timeout=120, lease=120))) as db:
        session = Session(db)
        while not stop.is_set():
            try:
                transfer(session, partners_file, acknowledged)
            except (TransientError, VotedNoError):
                session.manager.abort()


@pytest.mark.timeout(900)
def test_processes_agree_with_their_partner_while_each_kind_of_node_is_killed(
    tmp_path: Path,
) -> None:
    with Cluster(tmp_path / "db", offset=100, copies=3) as cluster, Databases(cluster) as databases:
        session = databases.session()
        accounts = [PersistentMapping(coins=0, moves=0) for _ in range(ACCOUNTS)]
        session.put(accounts=accounts, receipts=OOBTree(), count=Length(0))
        acknowledged, stop = SPAWN.Value("q", 0), SPAWN.Event()
        arguments = cluster.urls, cluster.token, tmp_path / "partner", acknowledged, stop
        workers = [SPAWN.Process(target=work, args=arguments, daemon=True) for _ in range(4)]

        def await_progress() -> None:
            goal = acknowledged.value + 15
            until(lambda: acknowledged.value >= goal or any(it.exitcode for it in workers))
            assert all(it.is_alive() for it in workers)

        for worker in workers:
            worker.start()
            databases.callback(worker.kill)
        for name in "gateway-1", "gateway-2", "store-1", None:
            await_progress()
            with cluster.killed(name or databases.client.status().leader):
                await_progress()
        stop.set()
        for worker in workers:
            worker.join()
            assert worker.exitcode == 0

        with session.manager:
            receipts = session.root["receipts"]
            assert list(receipts) == sorted((tmp_path / "partner").read_text().split())
            assert len(receipts) == session.root["count"]() == acknowledged.value
            pairs = [Path(it.committed()).read_bytes() for it in receipts.values()]
            for number, account in enumerate(accounts):
                assert account["coins"] == sum((b == number) - (a == number) for a, b in pairs)
    shutil.rmtree(tmp_path)


def die_after_voting(urls: list[str], token: str, blob_dir: Path) -> None:
    session = Session(ZODB.DB(WinnowStorage(urls, token, blob_dir=blob_dir, lease=6)))
    with session.manager as transaction:
        session.root["dead"] = True
        transaction.join(Partner(lambda: os.kill(os.getpid(), signal.SIGKILL)))


def test_a_commit_waits_out_the_locks_of_a_process_that_died(
    databases: Databases, tmp_path: Path
) -> None:
    session, cluster = databases.session(), databases.cluster
    victim = SPAWN.Process(target=die_after_voting, args=(cluster.urls, cluster.token, tmp_path))
    victim.start()
    victim.join()
    assert victim.exitcode == -signal.SIGKILL

    session.put(alive=True)

    assert list(databases.session().root) == ["alive"]


def test_forked_children_go_on_with_their_parents_database(databases: Databases) -> None:
    session = databases.session()
    session.put(count=Length(0), homes=[PersistentMapping() for _ in range(3)])

    def child(number: int) -> None:
        for _ in range(5):
            with session.manager:
                session.root["count"].change(1)
                session.root["homes"][number]["blob"] = Blob(b"%d" % number)
        session.db.close()

    forking = multiprocessing.get_context("fork")
    children = [forking.Process(target=child, args=(n,), daemon=True) for n in range(3)]
    for process in children:
        process.start()
    for process in children:
        process.join()

    with session.manager:
        assert session.root["count"]() == 15
        files = [Path(it["blob"].committed()) for it in session.root["homes"]]
        assert [it.read_text() for it in files] == ["0", "1", "2"]
