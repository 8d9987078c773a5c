"""The token to send, which a rotation may change while the client runs."""

import contextlib
import re
import time
from collections.abc import Callable

_KEPT_SECONDS = 1.0


def is_token(text: str) -> bool:
    return bool(re.fullmatch("[!-~]+", text))


class TokenSource:
    def __init__(self, token: str | Callable[[], str]) -> None:
        self._token = token
        self._last = self._ask()
        self._asked_at = time.monotonic()

    def current(self) -> bytes:
        now = time.monotonic()
        if now - self._asked_at > _KEPT_SECONDS:
            # Its file may be half written, and tokens overlap, so the last one will do.
            with contextlib.suppress(Exception):
                self._last = self._ask()
            self._asked_at = now
        return self._last

    def _ask(self) -> bytes:
        token = self._token() if callable(self._token) else self._token
        if not is_token(token):
            raise ValueError("a token is printable ASCII without spaces, and not empty")
        return token.encode()
