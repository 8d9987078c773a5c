"""Gives requests their date: the newest TID before the first attempt.

By it the cluster tells a new request from a copy that arrives once its request id is forgotten.
"""

import math
import time
import uuid
from collections.abc import Callable

# The ledger keeps request ids 5 s longer than it promises.
_REUSE_SECONDS = 4

LONG_AGO = 1
"""A renewal's date. It is too old to prepare anything anew, such as what a recovery has lost."""


class RequestDates:
    def __init__(self, read_newest: Callable[[], int]) -> None:
        self._read_newest = read_newest
        self._newest = (0, -math.inf)

    def recent(self) -> int:
        tid, asked = self._newest
        now = time.monotonic()
        if now - asked > _REUSE_SECONDS:
            tid = self._read_newest()
            self._newest = (tid, now)
        return tid


def request_id_after(tid: int) -> str:
    return f"after/{tid}/{uuid.uuid4()}"
