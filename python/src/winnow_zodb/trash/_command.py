"""Lists what was deleted in a Zope or Plone site within the grace window, and brings it back.

Run it in the site's Python environment. The site may keep running.
"""

import argparse
import getpass
import sys
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import transaction
from ZConfig import ConfigurationError
from ZODB.POSException import ConflictError, POSError

import winnow
from winnow_zodb import WinnowStorage
from winnow_zodb.trash import TrashError

_NAME = "winnow-zodb"

# An editor's save often conflicts in the catalog, so a try may have to fit between two saves.
_TRIES = 30


def main(arguments: Sequence[str] | None = None) -> int:
    options = _parse(arguments)
    try:
        app = _start_zope(options.config)
        try:
            options.run(app, app._p_jar.db().storage._client, options)
        finally:
            transaction.abort()
            app._p_jar.db().close()
        return 0
    except (TrashError, ConfigurationError, OSError) as error:
        print(_plain(f"{_NAME}: {error}"), file=sys.stderr)
    except (winnow.WinnowError, POSError) as error:
        print(_plain(f"{_NAME}: {type(error).__name__}: {error}"), file=sys.stderr)
    return 1


def _parse(arguments: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(_NAME, description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    trash = commands.add_parser("trash", help="list the deletions, newest first")
    restore = commands.add_parser("restore", help="bring back what was last deleted at a path")
    for command, run in (trash, _list), (restore, _restore):
        command.add_argument("config", metavar="ZOPE_CONF", type=Path, help="the site's zope.conf")
        command.set_defaults(run=run)
    restore.add_argument("path", metavar="PATH", help="as 'trash' lists it")
    which = restore.add_mutually_exclusive_group()
    which.add_argument("--tid", type=int, help="an earlier deletion at that path")
    which.add_argument(
        "--oid", type=int, help="a TOP in 'winnow preview', if the deletion has left the window"
    )
    return parser.parse_args(arguments)


def _start_zope(config: Path) -> Any:
    """As zconsole does."""
    try:
        import Zope2
        from AccessControl.SecurityManagement import newSecurityManager
        from AccessControl.users import system
        from Zope2.Startup.run import make_wsgi_app
    except ImportError:
        raise TrashError("Zope is not installed here; use the site's own Python") from None
    make_wsgi_app({}, str(config))
    app = Zope2.app()
    if not isinstance(app._p_jar.db().storage, WinnowStorage):
        raise TrashError(f"the main database of {config} is not a <winnow> storage")
    newSecurityManager(None, system)
    return _in_new_request(app)


def _in_new_request(app: Any) -> Any:
    """Plone caches what it has read in the request, which an abort does not empty."""
    from Acquisition import aq_base
    from Testing.makerequest import makerequest
    from zope.globalrequest import setRequest

    app = makerequest(aq_base(app))
    app.REQUEST["PARENTS"] = [app]
    setRequest(app.REQUEST)
    return app


def _list(app: Any, client: winnow.Client, _: argparse.Namespace) -> None:
    from winnow_zodb.trash._deletions import deletions

    print(f"{'DELETED':19}  {'TID':16}  {'BY':20}  PATH")
    for it in deletions(app, client):
        when = datetime.fromtimestamp(it.tid // 1_000_000)
        print(_plain(f"{when}  {it.tid}  {it.user or '-':20}  {it.path}"), flush=True)


def _restore(app: Any, client: winnow.Client, options: argparse.Namespace) -> None:
    from winnow_zodb.trash._restoring import check, link, path_of, restore
    from winnow_zodb.trash._tree import descendants, id_of_item

    path = "/" + options.path.strip("/")
    search = _Search(client, path, options.tid)
    try:
        for attempt in transaction.manager.attempts(_TRIES):
            with attempt as current:
                app = _in_new_request(app)
                if options.oid is None:
                    item, missed = restore(app, client, search.deletion(app))
                else:
                    item, missed = link(app, client, path, options.oid)
                current.user = f"{_NAME} {getpass.getuser()}"
                current.note(f"Restored {path}")
                ids = [id_of_item(it) for it in descendants(item)]
                items = "1 item" if len(ids) == 2 else f"{len(ids) - 1} items"
                said = f"Restored {path_of(item)}, with {items} in it."
    except ConflictError as error:
        raise TrashError(
            f"nothing was restored, since editors' saves conflicted with all {_TRIES} tries."
            " Pause reclaiming, and run it again when nobody is saving."
            f" The last conflict: {error}"
        ) from error
    try:
        check(app, ids)
        print(_plain(said))
    except POSError as error:
        raise TrashError(
            f"the restore was committed, but it is NOT KNOWN whether the site has it all: {error}"
        ) from error
    finally:
        for thing in missed:
            print(_plain(f"Not restored: {thing}."))


class _Search:
    """Reads each commit once, so that a later try is as short for an old deletion as for a new."""

    def __init__(self, client: winnow.Client, path: str, tid: int | None) -> None:
        self._client, self._path, self._tid = client, path, tid
        self._found: Any = None
        self._through = 0

    def deletion(self, app: Any) -> Any:
        from winnow_zodb.trash._deletions import deletions

        found = self._found
        newer = list(deletions(app, self._client, after=self._through)) if found else []
        if not found or any(it.item == found.item or it.path == found.path for it in newer):
            found = _find(app, self._client, self._path, self._tid)
        elif newer:
            found = found._replace(items={*found.items, *newer[-1].items})
        self._found, self._through = found, app._p_jar._storage._reader.shown_through()
        return found


def _find(app: Any, client: winnow.Client, path: str, tid: int | None) -> Any:
    from winnow_zodb.trash._deletions import deletions
    from winnow_zodb.trash._restoring import exists

    hint = f"'{_NAME} trash' lists the window's deletions, and an older one needs --oid"
    for it in deletions(app, client):
        if path in (it.path, _plain(it.path)) and tid in (None, it.tid):
            return it
        if path.startswith(it.path + "/"):
            hint = f"if it was in {it.path} when that was deleted, restore that"
    if exists(app, path):
        hint = "the site has an item there"
    raise TrashError(f"the trash has no such deletion of {path}; {hint}")


def _plain(text: str) -> str:
    """Users choose their names and paths, which must not steer a terminal."""
    return "".join(it if it.isprintable() else ascii(it)[1:-1] for it in text)
