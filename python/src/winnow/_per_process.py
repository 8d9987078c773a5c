"""State that a forked child must not share with its parent: sockets, locks and unused ids."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

# Neither sign of a fork is enough alone: process ids come again, and C code forks without hooks.
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


class PerProcess(Generic[T]):
    """Makes its value anew in each process. It takes no lock, since a fork may catch one held."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values: dict[tuple[int, int], T] = {}

    def get(self) -> T:
        process = os.getpid(), _forks
        value = self._values.get(process)
        if value is None:
            value = self._values.setdefault(process, self._make())
            self._values = {process: value}
        return value
