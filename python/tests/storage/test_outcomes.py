"""What `commit()` says is true, and a commit that is cut short leaves its connection sound."""

import contextlib
import itertools
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any
from unittest import mock

import pytest
from persistent import Persistent
from persistent.mapping import PersistentMapping
from transaction.interfaces import TransientError
from ZODB.persistentclass import PersistentMetaClass
from ZODB.POSException import StorageError

import winnow
from storage.databases import Databases, Session


class TimeLimitError(Exception):
    pass


@pytest.mark.parametrize(
    ("failing", "outcome"),
    [(["changes"], "has committed"), (["changes", "finish"], "may or may not have committed")],
)
def test_a_class_that_cannot_be_reloaded_does_not_hide_the_outcome(
    databases: Databases, failing: list[str], outcome: str
) -> None:
    session = databases.session()
    session.put(Invoice=PersistentMetaClass("Invoice", (Persistent,), {"__module__": "", "tax": 1}))
    other = databases.session()
    with other.manager:
        other.root["Invoice"].tax = 2
    session.root["payments"] = 1
    cut_off = {it: mock.Mock(side_effect=winnow.UnavailableError("cut off")) for it in failing}

    with (
        mock.patch.multiple(winnow.Client, **cut_off),
        pytest.raises(StorageError, match=outcome) as raised,
    ):
        session.manager.commit()

    assert not isinstance(raised.value, TransientError)
    session.manager.abort()
    assert session.root["Invoice"].tax == 2
    assert ("payments" in session.root) == (outcome == "has committed")
    for prepared in databases.client.status().prepared:
        databases.client.abort(prepared.request_id)


@contextlib.contextmanager
def interrupted(step: int, reached: list[str]) -> Iterator[None]:
    """Raises where a signal's handler can: as a function of the storage begins or has returned."""
    steps = itertools.count()

    def watch(frame: FrameType, event: str, _: object) -> None:
        ours = frame.f_globals.get("__name__", "").startswith("winnow_zodb")
        if ours and event in ("call", "c_return") and next(steps) == step:
            reached.append(f"{frame.f_code.co_filename}:{frame.f_lineno}")
            raise TimeLimitError

    sys.setprofile(watch)
    try:
        with contextlib.suppress(TimeLimitError):
            yield
    finally:
        sys.setprofile(None)


def transfer(session: Session) -> None:
    session.manager.begin()
    session.root["a"]["sum"] += 1
    session.root["b"]["sum"] -= 1
    session.manager.commit()


def sums(session: Session) -> list[Any]:
    session.manager.begin()
    return [session.root[name]["sum"] for name in "ab"]


def test_a_request_may_be_interrupted_at_any_step(databases: Databases) -> None:
    ours = databases.session()
    ours.put(a=PersistentMapping(sum=0), b=PersistentMapping(sum=0))
    theirs = databases.session()
    for step in itertools.count():
        transfer(theirs)
        reached: list[str] = []
        with interrupted(step, reached):
            transfer(ours)
        if not reached:
            break
        ours.manager.abort()
        assert sums(ours) == sums(theirs), reached
        assert sum(sums(ours)) == 0, reached
        transfer(ours)
    assert step > 50
