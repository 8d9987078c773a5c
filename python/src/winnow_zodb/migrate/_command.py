"""Copies a FileStorage, ZEO or RelStorage database into a new Winnow cluster, and verifies it.

The old database is only read, and may go on taking commits. Run this again to catch up, or after
any interruption. At the end, stop the old database's clients, and run it with --finish.
Every migrated object is then kept until you run it with --release. That first makes sure that the
old database has taken no commit since the end.
"""

import argparse
import contextlib
import json
import logging
import sqlite3
import sys
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

from ZConfig import ConfigurationError
from ZODB.POSException import POSError

import winnow
from winnow_zodb._paths import local_path
from winnow_zodb._token_files import token_in
from winnow_zodb.migrate import MigrationError, _keeper
from winnow_zodb.migrate._checklist import Checklist, Step
from winnow_zodb.migrate._deletions import end_leftover_hold, list_deletions
from winnow_zodb.migrate._late_commits import refuse_late_commits
from winnow_zodb.migrate._migration import Migration
from winnow_zodb.migrate._opening import open_source
from winnow_zodb.migrate._report import report
from winnow_zodb.migrate._sources import Source
from winnow_zodb.migrate._target import Target

_NAME = "winnow-zodb-migrate"


def main(arguments: Sequence[str] | None = None) -> int:
    options = _parse(arguments)
    # ZEO would print a traceback for each replica that it passes over.
    logging.getLogger("ZEO.asyncio.client").addHandler(logging.NullHandler())
    try:
        _run(options)
        return 0
    except (MigrationError, ConfigurationError, OSError) as error:
        print(f"{_NAME}: {error}", file=sys.stderr)
    except (winnow.WinnowError, POSError, sqlite3.Error) as error:
        print(f"{_NAME}: {type(error).__name__}: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        print(f"{_NAME}: interrupted; run it again to go on", file=sys.stderr)
    return 1


def _parse(arguments: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(_NAME, description=__doc__)
    path = partial(parser.add_argument, type=_path, metavar="FILE")
    flag = partial(parser.add_argument, action="store_true")
    path("source", metavar="SOURCE", nargs="?", help="a Data.fs, or a zope.conf with one storage")
    path("--blob-dir", metavar="FOLDER", help="the blobs of that Data.fs")
    path("--cluster", help="the new cluster's cluster.json")
    parser.add_argument("--gateway", action="append", metavar="URL", help="or each gateway")
    path("--token-file", help="with the operator's token")
    path("--trust", help="the cluster's ca.pem, for https gateways")
    path(
        "--work",
        metavar="FOLDER",
        default="winnow-migration",
        help="for its progress and its lists (default: %(default)s)",
    )
    flag("--finish", help="compare it all, and open the cluster to ZODB with reclaiming paused")
    flag("--release", help="let migrated objects go, since no other database refers to them")
    flag("--without-list", help="release without listing what the site has deleted since the end")
    flag("--without-comparing", help="release without looking for late commits to the old database")
    flag("--clients-stopped", help="finish on your word that the RelStorage has no other client")
    flag("--allow-missing-blobs", help="go on although the old database lacks some blobs' files")
    options = parser.parse_args(arguments)
    if not (options.cluster or (options.gateway and options.token_file)):
        parser.error("give --cluster, or else --gateway and --token-file")
    if not options.source and (options.finish or not options.release):
        parser.error("give the SOURCE")
    return options


def _path(text: str) -> Path:
    try:
        return local_path(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _open(source: Path, options: argparse.Namespace) -> contextlib.AbstractContextManager[Source]:
    return open_source(source, options.blob_dir, options.work / "winnow-downloads")


def _connect(options: argparse.Namespace) -> winnow.Client:
    try:
        cluster = json.loads(options.cluster.read_bytes()) if options.cluster else {}
        token = token_in(options.token_file) if options.token_file else cluster["token"]
        return winnow.Client(options.gateway or cluster["gateways"], token, trust=options.trust)
    except (json.JSONDecodeError, KeyError, TypeError):
        raise MigrationError(f"{options.cluster} is not a cluster.json") from None
    except ValueError as error:
        raise MigrationError(str(error)) from error


def _run(options: argparse.Namespace) -> None:
    with _connect(options) as client:
        if (options.finish or not options.release) and not _migrate(client, options):
            print("To switch, stop all the old database's clients, and add --finish.")
            return
        if options.release:
            _release(client, options)
        if _keeper.keeps_objects(client):
            print(
                "Every migrated object is kept, even if it is deleted. Unless another database"
                " refers into this one, run this with --release."
            )
        if client.status().pause_reason:
            print("Nothing is reclaimed until 'winnow resume'.")


def _release(client: winnow.Client, options: argparse.Namespace) -> None:
    end_leftover_hold(client)
    if _keeper.keeps_objects(client) and not (options.finish or options.without_comparing):
        _compare_again(client, options)
    if tid := _keeper.release_garbage(client, partial(_find_deleted, client, options)):
        print(f"Commit {tid} has detached what the root does not reach, as you asked.")
    if tid := _keeper.release_deleted(client):
        print(
            f"What the site has deleted was left to commit {tid}. It is in deleted.csv and in"
            " 'winnow preview', and can be linked again for one window."
        )


def _compare_again(client: winnow.Client, options: argparse.Namespace) -> None:
    with _ended_checklist(client, options.work) as checklist:
        # Only a file's name is enough to open it, and zope.conf now names the cluster.
        source = options.source or Path(checklist["source"])
        if not (options.source or (source.is_absolute() and source.exists())):
            raise MigrationError(
                f"{checklist['source']} must be checked for commits since the end; give its"
                " Data.fs or its old configuration as SOURCE. If it is gone, add"
                " --without-comparing"
            )
        with _open(source, options) as opened:
            refuse_late_commits(opened, checklist, options.work)


def _find_deleted(client: winnow.Client, options: argparse.Namespace) -> Sequence[int]:
    if options.without_list:
        return []
    with _ended_checklist(client, options.work) as checklist:
        return list_deletions(client, checklist, options.work)


@contextlib.contextmanager
def _ended_checklist(client: winnow.Client, work: Path) -> Iterator[Checklist]:
    if (path := work / "checklist.sqlite").exists():
        with contextlib.closing(Checklist(path)) as checklist:
            if checklist["cluster"] == client.status().founded and checklist["ending"]:
                yield checklist
                return
    raise MigrationError(
        "what has changed in either database since the end cannot be found without the folder of"
        " this cluster's migration; give it as --work, or add --without-list and"
        " --without-comparing"
    )


def _migrate(client: winnow.Client, options: argparse.Namespace) -> bool:
    """Returns whether the migration has ended."""
    work = options.work
    source = partial(_open, options.source, options)
    work.mkdir(0o700, parents=True, exist_ok=True)
    lasts: list[int] = []

    def attempt() -> bool:
        with contextlib.closing(Checklist(work / "checklist.sqlite")) as checklist:
            with source() as opened:
                if checklist["through"] and checklist["source"] != opened.name:
                    raise MigrationError(f"{work} is for the migration of {checklist['source']}")
                checklist["source"] = opened.name
                lasts.append(opened.last)
            target = Target(client, checklist)
            _advance(Migration(source, target, checklist), target, checklist, lasts[0], options)
            return target.finished

    # The last commit of a killed run may land just before this run's first.
    with contextlib.suppress(winnow.ConflictError):
        return attempt()
    return attempt()


def _advance(
    migration: Migration,
    target: Target,
    checklist: Checklist,
    last_at_start: int,
    options: argparse.Namespace,
) -> None:
    obstacles = [Step.FAILED] if options.allow_missing_blobs else [Step.FAILED, Step.NO_BLOB]
    if not target.finished:
        migration.catch_up()
    if finishing := options.finish and not target.finished:
        migration.refuse_running_source(last_at_start, vouched=options.clients_stopped)
        migration.check_finally(obstacles, with_unreachable=not options.release)
    elif not target.finished:
        migration.check_early()
    # The walk may be long, so the end waits for it only if it could find an obstacle.
    if doubtful := not target.finished and any(checklist.span(it)[0] for it in obstacles):
        migration.mark()
        report(checklist, options.work)
        _refuse_obstacles(checklist, obstacles)
    if finishing:
        migration.refuse_running_source(last_at_start, vouched=options.clients_stopped)
        target.finish()
    if target.finished:
        _keeper.seal(target.client)
        # Not sooner, since the storage takes the declaration's TID for the migration's end.
        target.client.declare_bodies_hold_ids()
        with _open(options.source, options) as source:
            refuse_late_commits(source, checklist, options.work)
        if options.finish and not finishing:
            _repeat_the_ending(checklist, options)
        print("The migration has ended: start the application on the cluster.", flush=True)
    if not doubtful:
        migration.mark()
        report(checklist, options.work)


def _repeat_the_ending(checklist: Checklist, options: argparse.Namespace) -> None:
    if not options.allow_missing_blobs and any(checklist.needed_at(Step.NO_BLOB)):
        raise MigrationError(
            "an earlier run ended the migration without the blobs in missing-blobs.csv, and"
            " nothing is copied after that; upload them through the site, or migrate to a new"
            " cluster"
        )
    print("An earlier run made the final check. This one has copied and compared nothing.")


def _refuse_obstacles(checklist: Checklist, steps: list[Step]) -> None:
    for step in steps:
        for id, _, problem in checklist.needed_at(step):
            repair = "repair or unlink" if (reached := checklist.is_reached(id)) else "repair"
            advice = {
                Step.FAILED: f"{repair} it in the old database, and run this again",
                Step.NO_BLOB: "check the blobs' folder, or give --allow-missing-blobs",
            }[step]
            if reached:
                raise MigrationError(f"object {id:#x} is reachable, but: {problem}; {advice}")
            raise MigrationError(
                f"another database may refer to object {id:#x}, but: {problem}; {advice}. If no"
                " other database refers into this one, add --release instead"
            )
