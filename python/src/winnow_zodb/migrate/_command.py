"""Copies a FileStorage, ZEO or RelStorage database into a new Winnow cluster, and verifies it.

The old database is only read, and may go on taking commits. Run this again to catch up, or after
any interruption. At the end, stop the old database's clients, and run it with --finish.
"""

import argparse
import contextlib
import json
import sqlite3
import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from ZConfig import ConfigurationError
from ZODB.POSException import POSError

import winnow
from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._checklist import Checklist, Step
from winnow_zodb.migrate._migration import Migration
from winnow_zodb.migrate._opening import open_source
from winnow_zodb.migrate._report import report
from winnow_zodb.migrate._target import Target

_NAME = "winnow-zodb-migrate"


def main(arguments: Sequence[str] | None = None) -> int:
    options = _parse(arguments)
    try:
        # The last commit of a killed run may land just before this run's first.
        with contextlib.suppress(winnow.ConflictError):
            return _migrate(options)
        return _migrate(options)
    except (MigrationError, ConfigurationError, OSError) as error:
        print(f"{_NAME}: {error}", file=sys.stderr)
    except (winnow.WinnowError, POSError, sqlite3.Error) as error:
        print(f"{_NAME}: {type(error).__name__}: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        print(f"{_NAME}: interrupted; run it again to go on", file=sys.stderr)
    return 1


def _parse(arguments: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(_NAME, description=__doc__)
    path = partial(parser.add_argument, type=Path, metavar="FILE")
    flag = partial(parser.add_argument, action="store_true")
    path("source", metavar="SOURCE", help="a Data.fs, or a file such as zope.conf with one storage")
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
    flag("--finish", help="copy the rest, and open the cluster to ZODB with reclaiming paused")
    flag("--allow-missing-blobs", help="go on although the old database lacks some blobs' files")
    options = parser.parse_args(arguments)
    if not (options.cluster or (options.gateway and options.token_file)):
        parser.error("give --cluster, or else --gateway and --token-file")
    return options


def _connect(options: argparse.Namespace) -> winnow.Client:
    try:
        cluster = json.loads(options.cluster.read_bytes()) if options.cluster else {}
        token = options.token_file.read_text().strip() if options.token_file else cluster["token"]
        return winnow.Client(options.gateway or cluster["gateways"], token, trust=options.trust)
    except (json.JSONDecodeError, KeyError, TypeError):
        raise MigrationError(f"{options.cluster} is not a cluster.json") from None
    except ValueError as error:
        raise MigrationError(str(error)) from error


def _migrate(options: argparse.Namespace) -> int:
    work = options.work
    source = partial(open_source, options.source, options.blob_dir, work / "winnow-downloads")
    work.mkdir(0o700, parents=True, exist_ok=True)
    with (
        _connect(options) as client,
        contextlib.closing(Checklist(work / "checklist.sqlite")) as checklist,
    ):
        with source() as opened:
            if checklist["through"] and checklist["source"] != opened.name:
                raise MigrationError(f"{work} is for the migration of {checklist['source']}")
            checklist["source"] = opened.name
        target = Target(client, checklist)
        migration = Migration(source, target, checklist)
        if not target.finished:
            migration.catch_up()
        # The walk may be long, so the end waits for it only if it could find an obstacle.
        obstacles = [Step.FAILED] if options.allow_missing_blobs else [Step.FAILED, Step.NO_BLOB]
        if doubtful := not target.finished and any(checklist.span(it)[0] for it in obstacles):
            migration.mark()
            report(checklist, work)
            _refuse_obstacles(checklist, obstacles)
        if options.finish and not target.finished:
            migration.refuse_running_source()
            target.finish()
        if target.finished:
            migration.refuse_later_commits()
            print("The migration has ended: start the application on the cluster.", flush=True)
        if not doubtful:
            migration.mark()
            report(checklist, work)
        if not target.finished:
            print("To switch, stop all that writes to the old database, and add --finish.")
        elif client.status().pause_reason:
            print("Nothing is reclaimed until 'winnow resume'.")
    return 0


def _refuse_obstacles(checklist: Checklist, steps: list[Step]) -> None:
    for step in steps:
        for id, _, problem in checklist.reached_at(step):
            advice = {
                Step.FAILED: "repair or unlink it in the old database, and run this again",
                Step.NO_BLOB: "check the blobs' folder, or give --allow-missing-blobs",
            }
            raise MigrationError(f"object {id:#x} is reachable, but: {problem}; {advice[step]}")
