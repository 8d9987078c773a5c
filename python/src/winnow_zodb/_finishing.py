"""Learns how a prepared transaction has ended, although calls go unanswered.

Each function returns the TID, or 0 if the transaction has not committed and never will. Otherwise
it raises the last call's error. Deadlines are times of day, which also run in a suspended machine.
"""

import itertools
import math
import time
from collections.abc import Callable
from typing import TypeVar

import winnow
from winnow._prepared import finish_unaborted

T = TypeVar("T")

_FINISH_TIMEOUTS = 5
_OUTCOME_KNOWN_SECONDS = 9 * 60
LONGEST_LEASE_SECONDS = 5 * 60

_LONGEST_PAUSE = 1.0


class Finishing:
    def __init__(self, client: winnow.Client, request_id: str, timeout: float) -> None:
        self._client = client
        self._request_id = request_id
        self._timeout = timeout
        self._forgotten = time.time() + _OUTCOME_KNOWN_SECONDS

    def alone(self) -> int:
        """For a transaction's only database."""
        return self._repeat(self._finish, _FINISH_TIMEOUTS, self._forgotten)

    def first(self, voted: float) -> int:
        """The others need the outcome while their leases last. If no finish is answered, an abort
        makes sure that none which is still under way commits after they have given up."""
        time_to_abort = voted + LONGEST_LEASE_SECONDS - self._timeout
        try:
            return self._repeat(self._finish, _FINISH_TIMEOUTS, time_to_abort)
        except winnow.WinnowError:
            return self._repeat(self._abort, math.inf, self._forgotten)

    def following(self) -> int:
        """Another database has committed, so this one is tried for as long as it can answer."""
        return self._repeat(self._finish, math.inf, self._forgotten)

    def outwait(self, vote: Callable[[], None]) -> None:
        """A new vote gets as long as a finish, but a refusal of it is final."""
        self._repeat(vote, math.inf, self._forgotten, winnow.UnavailableError)

    def _finish(self) -> int:
        try:
            return finish_unaborted(self._client, self._request_id).tid
        except winnow.ExpiredError:
            if time.time() < self._forgotten:
                return 0
            raise

    def _abort(self) -> int:
        return self._client.abort(self._request_id) or 0

    def _repeat(
        self,
        call: Callable[[], T],
        most_tries: float,
        deadline: float,
        passing: type[winnow.WinnowError] = winnow.WinnowError,
    ) -> T:
        tries = itertools.count(1)
        while True:
            try:
                return call()
            except passing as error:
                tried = next(tries)
                forgotten = isinstance(error, winnow.UnavailableError) and error.forgotten
                out_of_time = tried >= most_tries or time.time() + self._timeout > deadline
                if forgotten or out_of_time or self._client._calls.closed:
                    raise
            time.sleep(min(_LONGEST_PAUSE, tried / 100))  # A refused token comes back at once.
