"""Java, Python and the ZODB storage agree with the table of endings in the API reference.

A step is "done", "refused" or left "open". Only the last allows either state of the database.
"""

import contextlib
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Protocol

import pytest
from cluster import Cluster, publish
from meddler import Meddler
from proxies import serving
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import POSError
from ZODB.tests.MinPO import MinPO
from ZODB.tests.StorageTestBase import zodb_pickle
from ZODB.utils import p64

import winnow
from winnow import api
from winnow_zodb import UnfinishedCommitError, WinnowStorage

ENDING_AFTER = {
    "lost request": "done",
    "lost reply": "done",
    "late copy": "done",
    "all requests lost": "open",
    "all replies lost": "open",
    "forgotten": "open",
    "turned away": "open",
    "aborted": "refused",
}


class Caller(Protocol):
    def take(self, step: str, number: int) -> str:
        """Gives the ending, and after "open" the request id. The number is what to undo or link."""

    def close(self) -> None: ...


class JavaCaller:
    def __init__(self, process: "subprocess.Popen[str]", url: str, id: int) -> None:
        self._process = process
        self._say("connect", url, id)

    def take(self, step: str, number: int) -> str:
        self._say(step, number)
        assert self._process.stdout
        return self._process.stdout.readline().strip()

    def close(self) -> None:
        self._say("close")

    def _say(self, *words: object) -> None:
        print(*words, file=self._process.stdin, flush=True)


class PythonCaller:
    def __init__(self, client: winnow.Client, id: int) -> None:
        def append(transaction: winnow.Transaction) -> None:
            transaction.write(id, transaction.get(id).data + b"+", [])

        def link(referent: int) -> Callable[[winnow.Transaction], None]:
            return lambda it: it.write(id, it.get(id).data, [referent])

        prepared: list[winnow.Prepared[None]] = []
        lease = timedelta(minutes=5)
        self.close = client.close
        self._steps: dict[str, Callable[[int], object]] = {
            "commit": lambda _: client.transact(append),
            "prepare": lambda _: prepared.append(client.prepare_work(append, lease=lease)),
            "finish": lambda _: prepared[0].finish(),
            "abort": lambda _: prepared[0].abort(),
            "undo": client.operator.undo,
            "relink": lambda _: client.operator.relink(winnow.ROOT, id),
            "commit-link": lambda referent: client.transact(link(referent)),
            "prepare-link": lambda referent: client.prepare_work(link(referent), lease=lease),
            "relink-link": lambda referent: client.operator.relink(referent, id),
        }

    def take(self, step: str, number: int) -> str:
        try:
            self._steps[step](number)
        except winnow.UnavailableError as error:
            return f"open {error.request_id}"
        except winnow.WinnowError:
            return "refused"
        return "done"


class ZodbCaller:
    def __init__(self, storage: WinnowStorage, id: int) -> None:
        self._storage = storage
        self._transaction = TransactionMetaData()
        self.close = storage.close
        storage.tpc_begin(self._transaction)
        record = zodb_pickle(MinPO(1))
        storage.store(p64(id), storage.getTid(p64(id)), record, "", self._transaction)

    def take(self, step: str, number: int) -> str:
        method = getattr(self._storage, "tpc_" + step.replace("prepare", "vote"))
        try:
            method(self._transaction)
        except UnfinishedCommitError as error:
            doubt = re.match(r"transaction (\S+) .* may or may not", str(error))
            return f"open {doubt[1]}" if doubt else "refused"
        except POSError:
            return "refused"
        return "done"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """ZODB ends relinking for good, so its cases come last, in a cluster that no others use."""
    with Cluster(tmp_path_factory.mktemp("endings"), offset=100) as own:
        yield own
    shutil.rmtree(own.folder)


@pytest.fixture(scope="module")
def java(cluster: Cluster) -> Iterator["subprocess.Popen[str]"]:
    with java_for(cluster) as process:
        yield process


@contextlib.contextmanager
def java_for(cluster: Cluster) -> Iterator["subprocess.Popen[str]"]:
    command = [*cluster.java(), str(Path(__file__).with_name("Steps.java")), cluster.token]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        yield it
        it.kill()


def caller_in(
    language: str, cluster: Cluster, java: "subprocess.Popen[str]", url: str, id: int
) -> Caller:
    if language == "java":
        return JavaCaller(java, url, id)
    if language == "python":
        return PythonCaller(cluster.client(url), id)
    return ZodbCaller(WinnowStorage(url, cluster.token, lease=300), id)


def cases() -> Iterator[tuple[str, str, str, str]]:
    for fault, ending in ENDING_AFTER.items():
        steps = ["finish"] if fault == "aborted" else ["commit", "prepare", "finish", "abort"]
        rescues = [] if fault in ("aborted", "forgotten") else ["undo", "relink"]
        for step in steps + rescues:
            if fault != "turned away":  # gRPC compresses the token, so ClientOutcomesTest has this.
                yield "java", step, fault, ending
            yield "python", step, fault, ending
        # ZODB never finishes after a failed vote or an abort, so it knows that those store nothing.
        for step, if_open in ("prepare", "refused"), ("finish", "open"), ("abort", "done"):
            if step in steps:
                yield "zodb", step, fault, if_open if ending == "open" else ending


@pytest.mark.parametrize("fault", ["lost reply", "late copy"])
@pytest.mark.parametrize("step", ["commit-link", "prepare-link", "relink-link", "undo"])
@pytest.mark.parametrize("language", ["java", "python"])
def test_a_refusal_is_repeated_and_outlasts_its_ground(
    cluster: Cluster,
    client: winnow.Client,
    java: "subprocess.Popen[str]",
    language: str,
    step: str,
    fault: str,
) -> None:
    id, unborn = client.transact(lambda it: it.create(b"created")).value, client.new_id()
    overwritten = client.transact(lambda it: it.write(id, b"rewritten", [])).tid
    tid = client.transact(lambda it: it.write(id, b"last", [])).tid
    marks = {"undo": api.UndoRequest(tid=overwritten), "relink-link": api.RelinkRequest(under=id)}
    proxy = Meddler(cluster.ports[0])
    proxy.arm(fault, marks[step].SerializeToString() if step in marks else b"after/")
    with (
        serving(proxy) as url,
        contextlib.closing(caller_in(language, cluster, java, url, id)) as caller,
    ):
        assert caller.take(step, overwritten if step == "undo" else unborn) == "refused"
    assert proxy.struck.is_set()
    client.commit([api.Write(id=unborn)])

    proxy.deliver_what_it_held()

    assert not client.status().prepared
    assert client.get(id).version == tid


@pytest.mark.parametrize(("language", "step", "fault", "expected"), sorted(cases()))
def test_ending(
    cluster: Cluster,
    client: winnow.Client,
    java: "subprocess.Popen[str]",
    language: str,
    step: str,
    fault: str,
    expected: str,
) -> None:
    client.transact(lambda it: it.write(winnow.ROOT, b"", []))  # ZODB refuses any other root.
    id = client.transact(lambda it: it.create(b"created")).value
    tid = client.transact(lambda it: it.write(id, b"rewritten", [])).tid
    marks = {"undo": api.UndoRequest(tid=tid), "relink": api.RelinkRequest(under=id)}
    proxy = Meddler(cluster.ports[0])
    with serving(proxy) as url, ThreadPoolExecutor() as pool:
        caller = caller_in(language, cluster, java, url, id)
        with contextlib.closing(caller):
            if step in ("finish", "abort"):
                assert caller.take("prepare", tid) == "done"
            if fault == "aborted":
                abort_all(client)
            proxy.arm(fault, marks[step].SerializeToString() if step in marks else b"after/")
            answer = pool.submit(caller.take, step, tid)
            if fault not in ("aborted", "forgotten"):
                assert proxy.struck.wait(120)
            if fault.startswith("all"):
                caller.close()
            ending, *request_id = answer.result().split()
    if ending == "open" and step not in marks and fault != "forgotten":
        learnt = client.abort(request_id[0])
    proxy.deliver_what_it_held()
    abort_all(client)

    made = [it.version for it in client.list_versions(id).versions if it.version > tid]
    assert ending == expected
    if ending != "open":
        assert len(made) == (ending == "done" and step not in ("prepare", "abort"))
    elif step not in marks and fault != "forgotten":
        assert made == ([learnt] if learnt else [])
    assert len(made) <= 1


@pytest.mark.parametrize("fault", ["lost reply", "late copy"])
def test_a_zodb_vote_that_conflicts_leaves_no_lock(
    cluster: Cluster, client: winnow.Client, fault: str
) -> None:
    client.transact(lambda it: it.write(winnow.ROOT, b"", []))
    id = client.transact(lambda it: it.create(zodb_pickle(MinPO(0)))).value
    proxy = Meddler(cluster.ports[0])
    with (
        serving(proxy) as url,
        contextlib.closing(ZodbCaller(WinnowStorage(url, cluster.token, lease=300), id)) as caller,
    ):
        tid = client.transact(lambda it: it.write(id, zodb_pickle(MinPO(2)), [])).tid
        proxy.arm(fault, b"after/")
        assert [caller.take(step, 0) for step in ("prepare", "abort")] == ["refused", "done"]
    assert proxy.struck.is_set()

    proxy.deliver_what_it_held()

    assert not client.status().prepared
    assert client.get(id).version == tid


@pytest.mark.timeout(900)
def test_each_owner_finishes_across_a_forced_recovery(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(tmp_path / "db", offset=200, copies=3))
        client, java = stack.enter_context(cluster.client()), stack.enter_context(java_for(cluster))
        callers = []
        for language in "java", "python", "zodb":
            id = client.transact(lambda it: it.create(b"created")).value
            callers.append(caller_in(language, cluster, java, cluster.urls[0], id))
            stack.callback(callers[-1].close)
            assert callers[-1].take("prepare", 0) == "done"

        cluster.force_recovery()

        with pytest.raises(winnow.UnavailableError, match="may have lost its abort"):
            client.finish(client.status().prepared[0].request_id)
        assert [it.take("finish", 0) for it in callers] == ["done"] * 3
    shutil.rmtree(tmp_path)


def abort_all(client: winnow.Client) -> None:
    for prepared in client.status().prepared:
        client.abort(prepared.request_id)


def test_java_takes_a_slow_reply_for_no_silence(
    cluster: Cluster, client: winnow.Client, java: "subprocess.Popen[str]"
) -> None:
    size = 2 << 20
    id = publish(client, bytes(size))
    proxy = Meddler(cluster.ports[0])
    proxy.seconds_a_byte = 7 / size
    with serving(proxy) as url, contextlib.closing(JavaCaller(java, url, id)) as caller:
        assert caller.take("read", 0) == "done"
    assert proxy.reply_bytes < 1.5 * size
