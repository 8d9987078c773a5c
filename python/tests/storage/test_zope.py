"""A real Zope site, configured as the manual says, and driven through its own web forms."""

import base64
import contextlib
import html
import http.client
import random
import re
import subprocess
import sys
import textwrap
import urllib.parse
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import pytest
from cluster import CHECKOUT, GRACE_SECONDS, run, until
from transaction import TransactionManager
from ZODB.POSException import UndoError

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


def configure(home: Path, cluster_folder: Path) -> None:
    run(PROGRAMS / "mkwsgiinstance", "-d", home, "-u", "admin:secret")
    (section,) = re.findall(r"```\n(%import.*?)```", MANUAL.read_text(), re.DOTALL)
    section = section.replace("/srv/winnow", str(cluster_folder))
    (home / "etc/zope.conf").write_text(f"%define INSTANCE {home}\ninstancehome {home}\n{section}")


@contextlib.contextmanager
def zope(home: Path, cluster_folder: Path) -> Iterator[Site]:
    configure(home, cluster_folder)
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


# The site takes two commits while the command walks its folders.
BUSY = """
import sys
from OFS.Folder import Folder
from winnow_zodb.trash import _command, _tree

walk = _tree.Tree.__init__

def walk_amid_commits(tree, app):
    walk(tree, app)
    for name in "new", "newer":
        with app._p_jar.db().transaction() as other:
            other.root()["Application"]["site"]["final"]._setObject(name, Folder(name))

_tree.Tree.__init__ = walk_amid_commits
sys.exit(_command.main())
"""


def admin(home: Path, command: str, *words: object, script: str = "") -> str:
    program = (sys.executable, "-c", script) if script else (PROGRAMS / "winnow-zodb",)
    given = [str(it) for it in (*program, command, "etc/zope.conf", *words)]
    ended = subprocess.run(given, cwd=home, capture_output=True, text=True)
    assert "Traceback" not in ended.stderr
    assert (ended.returncode != 0) == ("winnow-zodb: " in ended.stderr)
    return ended.stderr if ended.returncode else ended.stdout


@pytest.mark.timeout(900)
def test_the_trash_lists_and_restores_what_no_undo_brings_back(
    databases: Databases, tmp_path: Path
) -> None:
    client, db = databases.client, databases.db()
    with zope(tmp_path, databases.cluster.folder) as site:
        site.submit("/manage_addProduct/BTreeFolder2/manage_addBTreeFolder", {"id": "site"})
        site.submit("/site/manage_addProduct/OFSP/manage_addOrderedFolder", {"id": "press"})
        for name in "a", "b", "c":
            site.upload(f"/site/press/{name}", name.encode())
        site.submit("/site/manage_addFolder", {"id": "draft"})
        site.submit("/site/press/manage_delObjects", {"ids:list": "b"})
        site.submit("/site/manage_renameObject", {"id": "press", "new_id": "news"})
        site.submit("/site/manage_renameObject", {"id": "draft", "new_id": "final"})
        site.submit("/site/manage_delObjects", {"ids:list": "news"})
        site.submit("/site/manage_addFolder", {"id": "news"})
        site.upload("/site/news/later", b"later")
        with pytest.raises(UndoError), TransactionManager() as transaction:
            db.undo(db.undoLog()[1]["id"], transaction)

        client.operator.add_hold("rescue", timedelta(days=1))
        databases.callback(client.operator.release_hold, "rescue")
        databases.callback(client.operator.set_grace, timedelta(seconds=GRACE_SECONDS))
        client.operator.set_grace(timedelta(seconds=0.1))

        lines = admin(tmp_path, "trash", script=BUSY).splitlines()[1:]
        listed = [line.split()[-2:] for line in lines]
        assert listed == [["admin", "/site/news"], ["admin", "/site/press/b"]]

        assert "restore that first" in admin(tmp_path, "restore", "/site/press/b")
        assert "rename that first" in admin(tmp_path, "restore", "/site/news")
        site.submit("/site/manage_renameObject", {"id": "news", "new_id": "later"})
        assert "with 2 items" in admin(tmp_path, "restore", "/site/news")
        assert "Restored /site/news/b" in admin(tmp_path, "restore", "/site/press/b")

        assert site.call("GET", "/site/news/b") == (200, b"b")
        assert site.call("GET", "/site/later/later") == (200, b"later")
        listing = site.call("GET", "/site/news/manage_main")[1].decode()
        assert re.findall(r'name="ids:list"[^>]*value="(.)"', listing) == ["a", "b", "c"]

        site.submit("/site/manage_addFolder", {"id": "no\xa0break"})
        site.submit("/site/manage_delObjects", {"ids:list": "no\xa0break"})
        _, only = admin(tmp_path, "trash").splitlines()
        assert "Restored" in admin(tmp_path, "restore", only.split()[-1])
        site.submit("/manage_delObjects", {"ids:list": "site"})


@pytest.mark.timeout(900)
def test_a_folder_that_a_pause_has_kept_past_the_window_is_restored_by_its_oid(
    databases: Databases, tmp_path: Path
) -> None:
    client, db = databases.client, databases.db()
    with zope(tmp_path, databases.cluster.folder) as site:
        site.submit("/manage_addFolder", {"id": "press"})
        site.upload("/press/report.bin", b"annual")
        site.submit("/manage_delObjects", {"ids:list": "press"})
        deletion = int(db.undoLog()[0]["id"])
        site.upload("/later.bin", b"later")
        client.operator.pause("rescue")
        databases.callback(client.operator.resume)

        def tops() -> list[int]:
            rows = client.operator.preview().subtrees
            return [it.top for it in rows if it.counted and it.detached_by == deletion]

        databases.end_window_until(lambda: not db.undoLog() and tops())
        (oid,) = tops()

        said = admin(tmp_path, "restore", "/press", f"--oid={oid}")
        assert "with 1 item in it" in said
        assert "Not restored: its place" in said
        assert site.call("GET", "/press/report.bin") == (200, b"annual")
        assert site.call("GET", "/later.bin") == (200, b"later")
        site.submit("/manage_delObjects", {"ids:list": "press"})


CONSOLE = """
import pathlib, transaction
from OFS.Folder import Folder
from persistent.mapping import PersistentMapping
from Products.BTreeFolder2.BTreeFolder2 import BTreeFolder2
from ZODB.blob import Blob
from winnow_zodb.trash._command import _start_zope
app, commit = _start_zope(pathlib.Path("etc/zope.conf")), transaction.commit
"""


def console(home: Path, program: str) -> str:
    return run(sys.executable, "-c", CONSOLE + textwrap.dedent(program), cwd=home).strip()


@pytest.fixture
def home(databases: Databases, tmp_path: Path) -> Path:
    configure(tmp_path, databases.cluster.folder)
    return tmp_path


@pytest.mark.parametrize("owner_is_deleted", [False, True])
def test_a_restore_turns_back_nothing_that_another_item_uses(
    home: Path, owner_is_deleted: bool
) -> None:
    console(
        home,
        f"""
        for name in "alice", "cart":
            app._setObject(name, Folder(name))
        account = app.cart.account = PersistentMapping(balance=100)
        app.alice.accounts = PersistentMapping(main=account)
        lines = app.cart.lines = PersistentMapping(book=30)
        commit()
        account["balance"] -= lines.pop("book")
        app._delObject("cart")
        commit()
        if {owner_is_deleted}:
            app._delObject("alice")
            commit()
        """,
    )

    said = admin(home, "restore", "/cart")

    assert re.search(r"Not restored: .*/cart: object \d+ \(PersistentMapping\)", said)
    assert (
        console(home, "print(app.cart.account, app.cart.lines)") == "{'balance': 70} {'book': 30}"
    )


def test_a_later_write_to_a_blob_or_a_renaming_hides_no_deletion(home: Path) -> None:
    console(
        home,
        """
        app._setObject("site", BTreeFolder2("site"))
        app.site._setObject("news", BTreeFolder2("news"))
        app.site.news._setObject("page", Folder("page"))
        app.prices = Blob(b"old")
        commit()
        app.site.news._delObject("page")
        commit()
        news = app.site.news.aq_base
        app.site._delObject("news")
        news._setId("archive")
        app.site._setObject("archive", news)
        app.site._setObject("news", BTreeFolder2("news"))
        commit()
        app.site._setObject("terms", Folder("terms"))
        with app.prices.open("w") as file:
            file.write(b"new")
        commit()
        """,
    )

    assert "Restored /site/archive/page" in admin(home, "restore", "/site/news/page")


# Just before the first try commits, another connection runs the statement.
MEDDLED = """
import sys
from zope.globalrequest import getRequest
from winnow_zodb.trash import _command, _restoring

add, tries = _restoring._add, []

def add_amid_a_commit(folder, *rest):
    assert not any(getRequest() is it for it in tries), "a request was used again"
    tries.append(getRequest())
    add(folder, *rest)
    if len(tries) == 1:
        with folder._p_jar.db().transaction() as other:
            app = other.root()["Application"]
            %s

_restoring._add = add_amid_a_commit
sys.exit(_command.main())
"""


@pytest.mark.parametrize(
    ("meanwhile", "verdict"),
    [
        ("app.site.press.title = 'edited'", "Restored /site/press/page"),
        ("app._delObject('site')", "LACKS 1 of its items"),
    ],
)
def test_a_restore_says_what_came_of_it_despite_an_editor(
    home: Path, meanwhile: str, verdict: str
) -> None:
    console(
        home,
        """
        app._setObject("site", Folder("site"))
        app.site._setObject("press", Folder("press"))
        app.site.press._setObject("page", Folder("page"))
        commit()
        app.site.press._delObject("page")
        commit()
        """,
    )

    assert verdict in admin(home, "restore", "/site/press/page", script=MEDDLED % meanwhile)


# So many tries meet an edit of the folder. It also says how often the deletion was looked for.
CROWDED = """
import sys
from OFS.Folder import Folder
from winnow_zodb.trash import _command, _deletions, _restoring

add, tries = _restoring._add, []
step_back, searches = _deletions._step_back, []

def add_amid_a_commit(folder, *rest):
    add(folder, *rest)
    tries.append(1)
    if len(tries) <= %d:
        with folder._p_jar.db().transaction() as other:
            site = other.root()["Application"].site
            if "draft" in site.objectIds():
                site._delObject("draft")
            else:
                site._setObject("draft", Folder("draft"))

_restoring._add = add_amid_a_commit
_deletions._step_back = lambda db, tid, *rest: searches.append(tid) or step_back(db, tid, *rest)
code = _command.main()
print("It was found", searches.count(min(searches)), "time(s)")
sys.exit(code)
"""


def restore_beside_edits(home: Path, edits: int) -> str:
    console(
        home,
        """
        app._setObject("site", Folder("site"))
        app.site._setObject("page", Folder("page"))
        commit()
        app.site._delObject("page")
        commit()
        """,
    )
    return admin(home, "restore", "/site/page", script=CROWDED % edits)


def test_a_restore_outlasts_many_edits_and_searches_once(home: Path) -> None:
    said = restore_beside_edits(home, 8)

    assert "Restored /site/page" in said
    assert "It was found 1 time(s)" in said


def test_a_restore_that_editors_defeat_says_what_to_do(home: Path) -> None:
    assert "run it again when nobody is saving" in restore_beside_edits(home, 1000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restore-lost-to-one-editor.md")
def test_a_restore_succeeds_though_an_editor_saves_during_every_try(home: Path) -> None:
    assert "Restored /site/page" in restore_beside_edits(home, 1000)


def test_any_object_of_a_deleted_folder_leads_to_it(databases: Databases, home: Path) -> None:
    blob = console(
        home,
        """
        app._setObject("archive", Folder("archive"))
        app.archive._setObject("news", BTreeFolder2("news"))
        blob = app.archive.news.file = Blob(b"no pickle")
        commit()
        app._delObject("archive")
        commit()
        print(int.from_bytes(blob._p_oid, "big"))
        """,
    )
    manifest = databases.client.get(int(blob)).refs[0]
    chunk = databases.client.get(manifest).refs[0]

    assert "leads to no deleted item" in admin(home, "restore", "/other", f"--oid={chunk}")
    assert "/archive, with 1 item" in admin(home, "restore", "/archive", f"--oid={chunk}")


def test_neighbours_that_are_restored_oldest_first_keep_their_order(home: Path) -> None:
    console(
        home,
        """
        from OFS.OrderedFolder import OrderedFolder
        app._setObject("site", OrderedFolder("site"))
        for name in "abc":
            app.site._setObject(name, Folder(name))
        commit()
        for name in "acb":
            app.site._delObject(name)
            commit()
        app.site._setObject("d", Folder("d"))
        commit()
        """,
    )

    for name in "acb":
        admin(home, "restore", f"/site/{name}")

    assert console(home, "print(*app.site.objectIds())") == "a b c d"


def test_an_item_that_is_restored_twice_keeps_its_place(home: Path) -> None:
    console(
        home,
        """
        from OFS.OrderedFolder import OrderedFolder
        app._setObject("twice", OrderedFolder("twice"))
        for name in "abc":
            app.twice._setObject(name, Folder(name))
        commit()
        for name in "ab":
            app.twice._delObject(name)
            commit()
        """,
    )
    admin(home, "restore", "/twice/a")
    console(home, "app.twice._delObject('a'); commit()")

    for name in "ba":
        admin(home, "restore", f"/twice/{name}")

    assert console(home, "print(*app.twice.objectIds())") == "a b c"


def test_so_does_an_object_that_only_refers_to_it(home: Path) -> None:
    key = console(
        home,
        """
        app._setObject("archive", Folder("archive"))
        key = app.key = PersistentMapping(item=app.archive.aq_base)
        commit()
        app._delObject("archive")
        del app.key
        commit()
        print(int.from_bytes(key._p_oid, "big"))
        """,
    )

    assert "Restored /archive" in admin(home, "restore", "/archive", f"--oid={key}")


@pytest.mark.parametrize(
    "module",
    [
        "Products.CMFEditions.ArchivistTool",
        pytest.param(
            "an_add_on",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="restore-by-oid-took-a-namesake.md"
            ),
        ),
    ],
)
def test_an_earlier_version_is_not_taken_for_the_item(home: Path, module: str) -> None:
    ids = console(
        home,
        f"""
        import sys, types
        from persistent import Persistent
        # The command needs only the name of the class in which Plone keeps a version.
        name = {module!r}
        module = sys.modules[name] = types.ModuleType(name)
        module.ObjectData = type("ObjectData", (Persistent,), {{"__module__": name}})
        app._setObject("press", Folder("press"))
        version = app.version = module.ObjectData()
        clone = version.object = Folder("press")
        part = clone.part = PersistentMapping()
        commit()
        app._delObject("press")
        del app.version
        commit()
        print(*(int.from_bytes(it._p_oid, "big") for it in (version, clone, part)))
        """,
    )

    for id in ids.split():
        assert "leads to no deleted item" in admin(home, "restore", "/press", f"--oid={id}")


@pytest.mark.parametrize("top", ["key", "page", "part"])
def test_a_page_is_not_taken_for_its_folder_of_the_same_name(home: Path, top: str) -> None:
    id = console(
        home,
        f"""
        app._setObject("press", Folder("press"))
        app.press._setObject("press", Folder("press"))
        page = app.press.press.aq_base
        key = app.key = PersistentMapping(item=page)
        part = page.part = PersistentMapping()
        commit()
        app._delObject("press")
        del app.key
        commit()
        print(int.from_bytes({top}._p_oid, "big"))
        """,
    )

    admin(home, "restore", "/press", f"--oid={id}")

    assert console(home, "print(*app.press.objectIds())") == "press"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="zodb-trash.md")
def test_an_add_ons_record_is_restored_or_named(home: Path) -> None:
    console(
        home,
        """
        app._setObject("press", Folder("press"))
        app.ratings = PersistentMapping({"/press": PersistentMapping(stars=5)})
        commit()
        app._delObject("press")
        del app.ratings["/press"]
        commit()
        """,
    )

    said = admin(home, "restore", "/press")

    assert "Restored /press" in said
    if "Not restored" not in said and console(home, "print(len(app.ratings))") == "0":
        pytest.fail("the rating is lost, and not named")
