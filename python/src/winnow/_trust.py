"""The authorities to trust, which a rotation may change while the client runs."""

import contextlib
import os
import ssl
from pathlib import Path


class TrustSource:
    def __init__(self, trust: str | os.PathLike[str] | ssl.SSLContext | None) -> None:
        self._file = Path(trust) if trust and not isinstance(trust, ssl.SSLContext) else None
        self._last = self._read(), trust if isinstance(trust, ssl.SSLContext) else self._load()

    def current(self) -> ssl.SSLContext:
        """For a new connection. While the file is missing or half written, the last one will do."""
        with contextlib.suppress(OSError):
            if (content := self._read()) != self._last[0]:
                self._last = content, self._load()
        return self._last[1]

    def _read(self) -> bytes:
        return self._file.read_bytes() if self._file else b""

    def _load(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self._file)
