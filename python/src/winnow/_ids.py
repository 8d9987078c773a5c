"""Hands out ids one at a time, from blocks."""

import threading
from collections.abc import Callable

_BLOCK = 4096


class IdSupply:
    def __init__(self, allocate: Callable[[int], range]) -> None:
        self._allocate = allocate
        self._lock = threading.Lock()
        self._blocks: list[range] = []

    def take(self) -> int:
        while True:
            with self._lock:
                if self._blocks:
                    block = self._blocks.pop()
                    if len(block) > 1:
                        self._blocks.append(block[1:])
                    return block[0]
            # Outside the lock, so that no thread waits through another's timeout before its own.
            block = self._allocate(_BLOCK)
            with self._lock:
                self._blocks.insert(0, block)
