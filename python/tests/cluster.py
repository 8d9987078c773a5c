"""A cluster of real processes."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest

import winnow

CHECKOUT = Path(__file__).parents[2]
GRACE_SECONDS = 600
# They lie below the ports that `FreePorts` gives to the Java tests.
_BLOCKS = range(8200, 9000, 32)


def run(*command: object, **options: Any) -> str:
    words = [str(word) for word in command]
    ended = subprocess.run(words, capture_output=True, text=True, **options)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    return str(ended.stdout)


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.05)


def needs(present: object, what: str) -> None:
    """Outside CI, a test that needs something which this machine lacks is skipped."""
    if not present:
        assert "CI" not in os.environ, f"CI lacks {what}"
        pytest.skip(f"needs {what}")


def _reserve_ports() -> socket.socket:
    """Listens on the first port of a free block, which keeps the others for this process.

    `up --port=0` keeps its ports only until it exits, so they look free while a node is down.
    """
    for first in _BLOCKS:
        with contextlib.suppress(OSError), contextlib.ExitStack() as unless_free:
            guard = unless_free.enter_context(socket.create_server(("127.0.0.1", first)))
            for port in range(first + 1, first + _BLOCKS.step):
                socket.create_server(("127.0.0.1", port)).close()
            unless_free.pop_all()
            return guard
    raise AssertionError("no block of ports is free")


class Cluster:
    def __init__(self, folder: Path, offset: int = 0, copies: int = 1) -> None:
        """It takes free ports, or those from $WINNOW_TEST_PORT plus the offset."""
        self.folder = folder
        self._copies = copies
        first = os.environ.get("WINNOW_TEST_PORT")
        self._guard = _reserve_ports()
        self.port = int(first) + offset if first else self._guard.getsockname()[1] + 1

    def __enter__(self) -> "Cluster":
        copies = f"--ledgers={self._copies}", f"--stores={self._copies}"
        sizes = *copies, "--collectors=1", "--partitions=4", "--memory-mib=768"
        self.command("up", f"--port={self.port}", f"--grace={GRACE_SECONDS}s", *sizes)
        self.urls: list[str] = self._file()["gateways"]
        self.ports = [int(url.rpartition(":")[2]) for url in self.urls]
        self.token: str = self._file()["token"]
        self.application_token: str = self._file()["applicationToken"]
        return self

    def __exit__(self, *_: object) -> None:
        with self._guard:
            self.command("down")

    def command(self, *words: object) -> str:
        return run(CHECKOUT / "winnow", *words, "--dir", self.folder)

    def client(self, urls: str | list[str] | None = None, **settings: Any) -> winnow.Client:
        return winnow.Client(urls or self.urls, self.token, **settings)

    def node(self, name: str) -> Any:
        return next(node for node in self._file()["nodes"] if node["name"] == name)

    @contextlib.contextmanager
    def killed(self, name: str) -> Iterator[None]:
        os.kill(self.node(name)["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            self.command("up")

    @contextlib.contextmanager
    def frozen(self, name: str) -> Iterator[None]:
        pid = self.node(name)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def force_recovery(self) -> None:
        """Two of three ledger members lose their disks. The other has the whole log."""
        os.kill(self.node("ledger-3")["pid"], signal.SIGKILL)
        with self.client() as client:
            client.transact(lambda it: it.create())
        self.command("down")
        for name in "ledger-2", "ledger-3":
            shutil.rmtree(self.node(name)["dir"])
        force = [CHECKOUT / "winnow", "force-recovery", "--lose-commits", "--dir", self.folder]
        with ThreadPoolExecutor() as pool:
            pool.submit(self.command, "up")  # It may give up waiting, but leaves the nodes up.
            until(lambda: subprocess.run([str(it) for it in force]).returncode == 0)
        self.command("up")

    def java(self) -> list[str]:
        """The command that runs a Java program on the nodes' own libraries."""
        words = Path(f"/proc/{self.node('store-1')['pid']}/cmdline").read_text().split("\0")
        return [words[0], "-cp", words[words.index("-cp") + 1]]

    def _file(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())


def publish(client: winnow.Client, data: bytes = b"", refs: tuple[int, ...] = ()) -> int:
    """Creates an object under the root."""

    def work(transaction: winnow.Transaction) -> int:
        id = transaction.create(data, refs)
        transaction.link(winnow.ROOT, id)
        return id

    return client.transact(work).value


def increment(client: winnow.Client, counter: int) -> int:
    """Returns the commit's TID."""
    return client.transact(
        lambda it: it.write(counter, b"%d" % (int(it.get(counter).data) + 1), [])
    ).tid


@contextlib.contextmanager
def window(client: winnow.Client, seconds: float) -> Iterator[None]:
    """It is otherwise long, so that no stall costs a test its snapshots or its new objects."""
    before = client.status().grace_ms
    client.operator.set_grace(timedelta(seconds=seconds))
    try:
        yield
    finally:
        client.operator.set_grace(timedelta(milliseconds=before))


def is_reclaimed(client: winnow.Client, id: int) -> bool:
    return client.get(id).state == winnow.api.StoredObject.RECLAIMED


def await_reclaimed(client: winnow.Client, id: int) -> None:
    with window(client, 1):
        until(lambda: is_reclaimed(client, id))


def await_failure(call: Callable[[], object], cause: str) -> None:
    """A short timeout may end before the first attempt has learned why it fails."""

    def failure() -> str:
        with pytest.raises(winnow.UnavailableError) as raised:
            call()
        return str(raised.value)

    until(lambda: cause in failure())
