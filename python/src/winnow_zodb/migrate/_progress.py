"""Says how far a step has come, on standard error."""

import sys
import time

_SECONDS_A_LINE = 5


class Progress:
    def __init__(self, step: str, unit: str, total: int = 0) -> None:
        self._step = step
        self._unit = f"of {total:,} {unit}" if total else unit
        self._start = self._shown = time.monotonic()
        self._bytes = 0
        self.count = 0

    def add(self, size: int = 0) -> None:
        self.count += 1
        self._bytes += size
        if time.monotonic() > self._shown + _SECONDS_A_LINE:
            self._show()

    def __enter__(self) -> "Progress":
        return self

    def __exit__(self, *_: object) -> None:
        if self.count:
            self._show()

    def _show(self) -> None:
        self._shown = time.monotonic()
        size = f", {self._bytes / 1e6:,.1f} MB" if self._bytes else ""
        line = f"{self._step}: {self.count:,} {self._unit}{size}, {self._shown - self._start:.0f} s"
        print(line, file=sys.stderr, flush=True)
