"""The second step of `Client.prepare_work`."""

from collections.abc import Callable
from datetime import timedelta
from typing import TYPE_CHECKING, Generic, TypeVar

from winnow._errors import UnavailableError
from winnow.v1 import winnow_pb2 as api

if TYPE_CHECKING:
    from winnow._client import Client

T = TypeVar("T")


def finish_unaborted(client: "Client", request_id: str) -> api.CommitReply:
    """For the transaction's owner, who knows that a forced recovery has lost no abort of it."""
    recovery = 0
    while True:
        try:
            return client.finish(request_id, recovery=recovery)
        except UnavailableError as error:
            if error.recovery in (0, recovery):
                raise
            recovery = error.recovery


class Prepared(Generic[T]):
    """A transaction that is checked and holds its locks, so that only an abort or the end of its
    lease can keep it from committing. Leaving a `with` block undecided aborts it."""

    def __init__(
        self, client: "Client", request_id: str, value: T, again: Callable[[], api.PrepareReply]
    ) -> None:
        self._client = client
        self._prepare_again = again
        self._decided = False
        self._aborted = False
        self.request_id = request_id
        """With it, any client can finish or abort the transaction."""
        self.value = value
        """What the work returned."""

    def renew(self) -> timedelta:
        """Starts the lease again, up to 5 minutes in all. Returns how long it now lasts."""
        return timedelta(milliseconds=self._prepare_again().lease_ms)

    def finish(self) -> api.CommitReply:
        """Commits. After `UnavailableError` the outcome is open: call it again."""
        self._decided = True
        if self._aborted:
            return self._client.finish(self.request_id)
        return finish_unaborted(self._client, self.request_id)

    def abort(self) -> int | None:
        """Gives the TID if the transaction has committed already."""
        self._decided = self._aborted = True
        return self._client.abort(self.request_id)

    def __enter__(self) -> "Prepared[T]":
        return self

    def __exit__(self, *_: object) -> None:
        if not self._decided:
            self.abort()
