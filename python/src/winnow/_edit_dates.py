"""Gives each request with edits its `after`: the newest TID before its first attempt.

Edits name no version, so only that stops a copy which arrives once its request id is forgotten.
"""

import math
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from winnow._errors import UnavailableError
from winnow.v1 import winnow_pb2 as api

# The ledger keeps request ids 5 s longer than it promises. A stale TID risks only a refusal.
_REUSE_SECONDS = 4

_MOST_UNDECIDED = 10_000


class EditDates:
    def __init__(self, read_newest: Callable[[], int]) -> None:
        self._read_newest = read_newest
        self._newest = (0, -math.inf)
        # By request id. The application may send these again, and an earlier attempt may commit.
        self._undecided: OrderedDict[str, int] = OrderedDict()

    @contextmanager
    def dating(self, request: api.CommitRequest | api.PrepareRequest) -> Iterator[None]:
        """Send the request inside this block."""
        try:
            if request.edits and not request.after:
                request.after = self._undecided.get(request.request_id) or self._recent_tid()
            yield
        except UnavailableError as error:
            error.request_id = request.request_id
            if request.after:
                self._undecided[request.request_id] = request.after
                if len(self._undecided) > _MOST_UNDECIDED:
                    self._undecided.popitem(last=False)
            raise

    def _recent_tid(self) -> int:
        tid, asked = self._newest
        now = time.monotonic()
        if now - asked > _REUSE_SECONDS:
            tid = self._read_newest()
            self._newest = (tid, now)
        return tid
