"""A TID is only a number, so it travels with the name of the history that it belongs to."""

from typing import NamedTuple, Protocol


class HasSnapshot(Protocol):
    """A `Snapshot`, or the reply to a read, a commit, `changes` or `status`."""

    @property
    def tid(self) -> int: ...

    @property
    def history(self) -> str: ...


class Snapshot(NamedTuple):
    """A state of one database. Without a history, the TID is taken for a time of day."""

    tid: int
    history: str = ""


NEWEST = Snapshot(0)
