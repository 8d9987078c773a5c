"""An old database of each kind, and the command that moves it."""

import contextlib
import csv
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import ZODB.config
from cluster import Cluster, await_reclaimed, until
from persistent.timestamp import TimeStamp
from storage.databases import Session
from ZODB.blob import is_blob_record
from ZODB.POSException import POSKeyError
from ZODB.serialize import referencesf

import winnow
from winnow_zodb import WinnowStorage

KINDS = "file", "zeo", "relstorage", "relstorage-without-history"
PROGRAMS = Path(sys.executable).parent


class Move(contextlib.ExitStack[None]):
    def __init__(self, kind: str, cluster: Cluster, folder: Path) -> None:
        super().__init__()
        self._cluster = cluster
        self.folder = folder
        self.client = self.enter_context(cluster.client())
        self.section = self._serve(kind)
        directives, bracket, rest = self.section.partition("<")
        (folder / "zope.conf").write_text(
            f"{directives}debug-mode off\n<zodb_db main>\n{bracket}{rest}mount-point /\n</zodb_db>"
        )
        self.source = ["Data.fs", "--blob-dir=blobs"] if kind == "file" else ["zope.conf"]

    def old(self) -> Session:
        return self._session(ZODB.config.storageFromString(self.section))

    def new(self, **settings: Any) -> Session:
        token = self._cluster.application_token
        return self._session(WinnowStorage(self._cluster.urls, token, **settings))

    def run(self, *options: str, code: int = 0, first: str = "") -> str:
        ended = self.attempt(*options, first=first)
        assert ended.returncode == code, ended.stdout
        assert "Traceback" not in ended.stdout
        return ended.stdout

    def finish_with(self, **items: object) -> None:
        old = self.old()
        old.put(**items)
        old.db.close()
        self.run("--finish")

    def attempt(self, *options: str, first: str = "") -> subprocess.CompletedProcess[str]:
        """`first` is Python that the command's process runs before it."""
        rest = "\nfrom winnow_zodb.migrate._command import main\nraise SystemExit(main())"
        program = (
            [sys.executable, "-c", first + rest] if first else [f"{PROGRAMS}/winnow-zodb-migrate"]
        )
        words = *program, *self.source, f"--cluster={self._cluster.folder}/cluster.json", *options
        return subprocess.run(
            words, cwd=self.folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )

    def listed(self, name: str) -> dict[int, str]:
        with (self.folder / "winnow-migration" / f"{name}.csv").open() as file:
            return {int(oid, 16): fact for oid, _, fact in list(csv.reader(file))[1:]}

    def zeo_server(self, home: Path, *, read_only: bool = False) -> Path:
        """Serves the folder's Data.fs, and returns the socket."""
        socket = Path(self.enter_context(tempfile.TemporaryDirectory())) / "zeo"
        (home / "zeo.conf").write_text(
            f"<zeo>\naddress {socket}\nread-only {read_only}\n</zeo>\n{_file_section(home)}"
        )
        server = subprocess.Popen([PROGRAMS / "runzeo", "-C", home / "zeo.conf"])
        self.callback(self.enter_context(server).kill)
        until(socket.exists)
        return socket

    def _session(self, storage: Any) -> Session:
        db = ZODB.DB(storage)
        self.callback(lambda: db.close())  # A closed one replaces the method.
        return Session(db)

    def _serve(self, kind: str) -> str:
        home = self.folder
        if kind == "file":
            return _file_section(home)
        if kind == "zeo":
            socket = self.zeo_server(home)
            return f"<zeoclient>\nserver {socket}\nblob-dir {home}/cache\n</zeoclient>\n"
        return (
            f"%import relstorage\n%define HOME {home}\n<relstorage>\n"
            f"keep-history {kind == 'relstorage'}\nshared-blob-dir false\nblob-dir $HOME/cache\n"
            "<sqlite3>\ndata-dir $HOME/sqlite\n</sqlite3>\n</relstorage>\n"
        )


def _file_section(home: Path) -> str:
    return f"<filestorage>\npath {home}/Data.fs\nblob-dir {home}/blobs\n</filestorage>\n"


def let_a_window_pass(client: winnow.Client) -> None:
    orphan = client.new_id()
    client.commit([winnow.api.Write(id=orphan)])
    await_reclaimed(client, orphan)


def contents(session: Session) -> dict[int, tuple[bytes, float, bytes]]:
    """Each reachable object's record, modification time and blob, as a connection gets them."""
    session.manager.begin()
    storage = session.connection._storage
    found, waiting = {}, [bytes(8)]
    while waiting:
        oid = waiting.pop()
        if (id := int.from_bytes(oid, "big")) not in found:
            with contextlib.suppress(POSKeyError):
                data, serial = storage.load(oid)
                blob = is_blob_record(data) and Path(storage.loadBlob(oid, serial)).read_bytes()
                found[id] = data, TimeStamp(serial).timeTime(), blob or b""
                waiting += referencesf(data)
    return found
