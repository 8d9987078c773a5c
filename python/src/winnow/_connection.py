"""HTTP/1.1 on one socket, for one call at a time, on the caller's own thread."""

import contextlib
import re
import socket
import time
import weakref
from collections.abc import Callable
from typing import NamedTuple

_PIECE_BYTES = 256 << 10
_MAX_HEAD_BYTES = 64 << 10
_STATUS = re.compile(rb"http/1\.([01]) ([1-5]\d\d)\b")
_HEADER = re.compile(
    rb"\r\n(content-length|content-type|transfer-encoding|connection):[ \t]*([^\r]*[^\r \t])"
)
_CHUNK = re.compile(rb"[0-9a-fA-F]+")


class Patience(NamedTuple):
    """How long one attempt may take."""

    silence: float
    """Seconds in which no byte moves."""
    deadline: float
    """On the monotonic clock."""
    keep_waiting: Callable[[], bool] | None = None
    """Is asked after each silence, for a call that may take long."""

    def next_wait(self) -> float:
        left = self.deadline - time.monotonic()
        if left <= 0:
            raise TimeoutError("timed out")
        return min(left, self.silence)


class Response(NamedTuple):
    status: int
    content_type: bytes
    body: bytes


class Connection:
    """Every failure is an `OSError`, after which the connection must be closed."""

    def __init__(self, opened: socket.socket, address: str) -> None:
        self._socket = opened
        self._received = bytearray()
        self.address = address
        self.reusable = False
        # A forked child drops the connections of its parent without closing each.
        weakref.finalize(self, opened.close).atexit = False

    def close(self) -> None:
        """Sends nothing if another process shares the socket, so a forked child may call it."""
        self._socket.close()

    def interrupt(self) -> None:
        """Ends the call that another thread is making."""
        with contextlib.suppress(OSError):
            # A TLS socket's own method would turn the encryption off under that thread.
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def exchange(self, request: bytes, patience: Patience) -> Response:
        self.reusable = False
        # A proxy that refuses a request may hang up before it has taken all of it.
        with contextlib.suppress(ConnectionError):
            self._send(request, patience)
        return self._read_response(patience)

    def _send(self, request: bytes, patience: Patience) -> None:
        rest = memoryview(request)
        while rest:
            self._socket.settimeout(patience.next_wait())
            rest = rest[self._socket.send(rest[:_PIECE_BYTES]) :]

    def _read_response(self, patience: Patience) -> Response:
        status = 100
        while status < 200:
            head = self._read_until(b"\r\n\r\n", patience).lower()
            first_line = _STATUS.match(head)
            if not first_line:
                raise ConnectionError("the reply is not HTTP")
            status = int(first_line[2])
        headers = dict(_HEADER.findall(head))
        length = headers.get(b"content-length", b"")
        if headers.get(b"transfer-encoding") == b"chunked":
            body = self._read_chunks(patience)
        elif length.isdigit():
            body = self._read(int(length), patience)
        elif status >= 300:
            return Response(status, b"", b"")
        else:
            # A message that was cut short may well parse, and would be a wrong answer.
            raise ConnectionError("the reply does not say how long it is")
        stays_open = head.startswith(b"http/1.1") and headers.get(b"connection") != b"close"
        self.reusable = stays_open and not self._received
        return Response(status, headers.get(b"content-type", b""), body)

    def _read_chunks(self, patience: Patience) -> bytes:
        chunks = []
        while True:
            size = _CHUNK.match(self._read_until(b"\r\n", patience))
            if not size:
                raise ConnectionError("the reply has a malformed chunk")
            if int(size[0], 16) == 0:
                break
            chunks.append(self._read(int(size[0], 16), patience))
            self._read(2, patience)
        while self._read_until(b"\r\n", patience):
            pass  # Trailers.
        return b"".join(chunks)

    def _read_until(self, end: bytes, patience: Patience) -> bytes:
        while (length := self._received.find(end)) < 0:
            if len(self._received) > _MAX_HEAD_BYTES:
                raise ConnectionError("the reply's headers are too long")
            self._receive(patience)
        return self._read(length + len(end), patience)[:length]

    def _read(self, length: int, patience: Patience) -> bytes:
        while len(self._received) < length:
            self._receive(patience)
        taken = bytes(memoryview(self._received)[:length])
        del self._received[:length]
        return taken

    def _receive(self, patience: Patience) -> None:
        while True:
            self._socket.settimeout(patience.next_wait())
            try:
                piece = self._socket.recv(64 << 10)
                break
            except TimeoutError:
                if not (patience.keep_waiting and patience.keep_waiting()):
                    raise
        if not piece:
            raise ConnectionError("the connection was closed")
        self._received += piece
