"""A real Zope site, configured as the manual says, and driven through its own web forms."""

import base64
import contextlib
import html
import http.client
import random
import re
import subprocess
import sys
import urllib.parse
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import pytest
from cluster import CHECKOUT, run, until, window
from transaction import TransactionManager
from ZODB.POSException import UndoError

import winnow
from storage.databases import Databases

PROGRAMS = Path(sys.executable).parent
MANUAL = CHECKOUT / "docs/zodb.md"
FILE_BYTES = 1 << 20
FILES = 48
PANEL = "/Control_Panel/Database/main"


class Site:
    def __init__(self, port: int) -> None:
        self._port = port

    def call(self, method: str, path: str, body: bytes = b"", kind: str = "") -> tuple[int, bytes]:
        headers = {"Authorization": "Basic " + base64.b64encode(b"admin:secret").decode()}
        if kind:
            headers["Content-Type"] = kind
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def submit(self, path: str, fields: dict[str, str]) -> None:
        body = urllib.parse.urlencode(fields).encode()
        status, page = self.call("POST", path, body, "application/x-www-form-urlencoded")
        assert status < 400, page

    def upload(self, path: str, content: bytes) -> None:
        assert self.call("PUT", path, content, "application/octet-stream")[0] == 201


@contextlib.contextmanager
def zope(home: Path, cluster_folder: Path) -> Iterator[Site]:
    run(PROGRAMS / "mkwsgiinstance", "-d", home, "-u", "admin:secret")
    (section,) = re.findall(r"```\n(%import.*?)```", MANUAL.read_text(), re.DOTALL)
    section = section.replace("/srv/winnow", str(cluster_folder))
    (home / "etc/zope.conf").write_text(f"%define INSTANCE {home}\ninstancehome {home}\n{section}")
    settings, log = home / "etc/zope.ini", home / "output"
    settings.write_text(settings.read_text().replace("port = 8080", "port = 0"))
    with (
        log.open("w") as output,
        subprocess.Popen(
            [PROGRAMS / "runwsgi", "-v", settings], stdout=output, stderr=output
        ) as it,
    ):
        try:
            serving = re.compile(r"Serving on http://.*:(\d+)\n")
            until(lambda: serving.search(log.read_text()) or it.poll() is not None)
            yield Site(int(serving.findall(log.read_text())[0]))
        finally:
            it.kill()
            print(log.read_text())


def disk_bytes(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


@pytest.mark.timeout(900)
def test_a_deleted_folder_is_undone_deleted_again_and_leaves_the_disk(
    databases: Databases, tmp_path: Path
) -> None:
    cluster = databases.cluster
    store = Path(cluster.node("store-1")["dir"])
    files = {f"/archive/{number}.bin": random.randbytes(FILE_BYTES) for number in range(FILES)}
    # What other tests have left must not count as space that came back.
    size = databases.storage().getSize
    databases.end_window_until(lambda: size() < FILE_BYTES)

    with zope(tmp_path / "a", cluster.folder) as one, zope(tmp_path / "b", cluster.folder) as other:
        one.upload("/kept.bin", b"kept")
        one.submit("/manage_addFolder", {"id": "archive"})
        for path, content in files.items():
            one.upload(path, content)
        assert other.call("GET", "/archive/0.bin")[0] == 200

        one.submit("/manage_delObjects", {"ids:list": "archive"})
        assert other.call("GET", "/archive/0.bin")[0] == 404

        form = one.call("GET", f"{PANEL}/manage_UndoForm")[1].decode()
        deletion = html.unescape(re.findall(r'value="([^"]*manage_delObjects[^"]*)"', form)[0])
        one.submit(f"{PANEL}/manage_undo_transactions", {"transaction_info:list": deletion})
        assert all(other.call("GET", path) == (200, content) for path, content in files.items())

        one.submit("/manage_delObjects", {"ids:list": "archive"})
        one.submit(f"{PANEL}/manage_pack", {"days:float": "0"})
        assert b"Winnow at" in one.call("GET", f"{PANEL}/manage_main")[1]
        until(lambda: size() > FILES * FILE_BYTES)
        goal = disk_bytes(store) - 0.9 * FILES * FILE_BYTES
        databases.end_window_until(lambda: disk_bytes(store) < goal and size() < FILE_BYTES)

        assert other.call("GET", "/archive/0.bin")[0] == 404
        assert other.call("GET", "/kept.bin") == (200, b"kept")
    audit = databases.client.operator.audit()
    assert (audit.missed_orphans, audit.dangling_references, audit.index_mismatches) == (0, 0, 0)


def link_again(home: Path, oid: int | None) -> str:
    (script,) = re.findall(r"```python\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    (home / "link_again.py").write_text(script.replace("OID = None", f"OID = {oid}"))
    return run(PROGRAMS / "zconsole", "run", "etc/zope.conf", "link_again.py", cwd=home)


@pytest.mark.parametrize("kept_by", ["hold", "pause"])
def test_the_manuals_script_links_a_folder_that_no_undo_brings_back(
    kept_by: str, databases: Databases, tmp_path: Path
) -> None:
    client, db = databases.client, databases.db()
    # The script goes through all of the window, where earlier tests have left other roots.
    databases.end_window_until(lambda: not db.undoLog())
    with zope(tmp_path, databases.cluster.folder) as site:
        site.submit("/manage_addFolder", {"id": "Plone"})
        site.submit("/Plone/manage_addFolder", {"id": "press"})
        site.upload("/Plone/press/report.bin", b"annual")
        before = client.read([])
        site.submit("/Plone/manage_delObjects", {"ids:list": "press"})
        deletion = db.undoLog()[0]["id"]
        site.upload("/Plone/later.bin", b"later")
        with pytest.raises(UndoError), TransactionManager() as transaction:
            db.undo(deletion, transaction)

        if kept_by == "hold":
            client.operator.add_hold("rescue", timedelta(days=1))
            databases.callback(client.operator.release_hold, "rescue")
        else:
            client.operator.pause("rescue")
            databases.callback(client.operator.resume)

        def tops() -> list[int]:
            rows = client.operator.preview().subtrees
            return [it.top for it in rows if it.counted and it.detached_by == int(deletion)]

        def has_left_the_window() -> bool:
            try:
                client.read([winnow.ROOT], at=before)
            except winnow.SnapshotTooOldError:
                return True
            return False

        with window(client, 0.1):
            if kept_by == "hold":
                listed = link_again(tmp_path, None)
                (oid,) = re.findall(rf"OID = (\d+) was removed by {int(deletion)}", listed)
            else:
                until(has_left_the_window)
                until(tops)
                (oid,) = tops()
            link_again(tmp_path, int(oid))

        assert site.call("GET", "/Plone/press/report.bin") == (200, b"annual")
        assert site.call("GET", "/Plone/later.bin") == (200, b"later")
        site.submit("/manage_delObjects", {"ids:list": "Plone"})
