"""One gateway's URL: its connections, and whether it can be trusted with a call."""

import contextlib
import enum
import random
import re
import socket
import threading
import time
from dataclasses import dataclass
from urllib.parse import urlsplit

from winnow._connection import Connection, Patience, Response
from winnow._token import TokenSource
from winnow._trust import TrustSource
from winnow.v1.winnow_pb2 import ReadRequest

CONTENT_TYPE = b"application/vnd.winnow.protobuf"

_PROBE_PAUSE = 0.25
_PROBE_TIMEOUT = 2.0


@dataclass(frozen=True)
class Endpoint:
    """Where a gateway is, and how a request to it begins."""

    url: str
    host: str
    port: int
    secure: bool

    @staticmethod
    def parse(url: str) -> "Endpoint":
        if re.fullmatch(r"https?://(\[[0-9a-fA-F:.]+\]|[\w.-]+)(:\d+)?(/[\w./~-]*)?", url, re.A):
            parts = urlsplit(url)
            secure = parts.scheme == "https"
            host = str(parts.hostname).encode("idna").decode()
            return Endpoint(url, host, parts.port or (443 if secure else 80), secure)
        raise ValueError(f"{url!r} is not a gateway's URL, such as http://127.0.0.1:7400")

    def request_template(self) -> bytes:
        """Has places for the call's name, the token, the body's length and the body."""
        parts = urlsplit(self.url)
        return (
            f"POST {parts.path.rstrip('/')}/v1/%s HTTP/1.1\r\n"
            f"Host: {parts.netloc}\r\n"
            "Authorization: Bearer %s\r\n"
            f"Content-Type: {CONTENT_TYPE.decode()}\r\n"
            "Content-Length: %d\r\n\r\n%s"
        ).encode()


class Doubt(enum.IntEnum):
    """A call goes to the gateway with the least."""

    NONE = 0
    CALL_FAILED = 1
    CALL_UNANSWERED = 2
    PROBE_FAILED = 3


class NotSentError(OSError):
    """No connection could be opened, so the request had no effect."""


class Gateway:
    """Several gateways may stand behind the URL, so a connection that fails is never used again."""

    def __init__(self, endpoint: Endpoint, token: TokenSource, tls: TrustSource | None) -> None:
        self.endpoint = endpoint
        self.doubt = Doubt.NONE
        self._template = endpoint.request_template()
        self._token = token
        self._tls = tls if endpoint.secure else None
        self._lock = threading.Lock()
        self._idle: list[Connection] = []
        self._busy: set[Connection] = set()
        self._closed = False
        self._failed_at: dict[str, float] = {}
        self._probing = threading.Lock()
        self._next_probe = 0.0

    def send(self, name: str, body: bytes, patience: Patience, *, fresh: bool) -> Response:
        """Makes one attempt. A fresh connection lets a load balancer choose again."""
        connection = self._take(patience, fresh)
        keep = False
        try:
            request = self._template % (name.encode(), self._token.current(), len(body), body)
            response = connection.exchange(request, patience)
            if response.status >= 500:
                self._failed_at[connection.address] = time.monotonic()
            keep = connection.reusable and response.status < 500
            return response
        except OSError:
            self._failed_at[connection.address] = time.monotonic()
            self._close_idle()  # They have probably met the same end.
            raise
        finally:
            self._give_back(connection, keep)

    def suspect(self, doubt: Doubt) -> None:
        self.doubt = max(self.doubt, doubt)
        self._next_probe = time.monotonic() + _PROBE_PAUSE

    def probe_if_due(self) -> None:
        """Calls start the probes, so that a client which is not used leaves no thread behind."""
        if time.monotonic() >= self._next_probe and self._probing.acquire(blocking=False):
            try:
                threading.Thread(target=self._probe, name="winnow-probe", daemon=True).start()
            except RuntimeError:  # No thread can start, as at the interpreter's exit.
                self._probing.release()

    def is_running(self) -> bool:
        return self._status_of("read", b"") is not None

    def close(self) -> None:
        with self._lock:
            self._closed = True
            for connection in self._busy:
                connection.interrupt()
        self._close_idle()

    def _probe(self) -> None:
        try:
            # The root's version shows that the gateway reaches the ledger and a store.
            status = self._status_of("versions", ReadRequest(ids=[0]).SerializeToString())
            if status is not None and status < 500:
                self.doubt = Doubt.NONE
            else:
                self.suspect(Doubt.PROBE_FAILED)
        finally:
            self._probing.release()

    def _status_of(self, name: str, body: bytes) -> int | None:
        patience = Patience(_PROBE_TIMEOUT, time.monotonic() + 2 * _PROBE_TIMEOUT)
        with contextlib.suppress(OSError):
            return self.send(name, body, patience, fresh=False).status
        return None

    def _take(self, patience: Patience, fresh: bool) -> Connection:
        with self._lock:
            # A fresh connection replaces an idle one, or repeats would make the pool grow.
            connection = self._idle.pop() if self._idle else None
        if connection is None or fresh:
            connection = self._connect(patience)
        with self._lock:
            if self._closed:
                raise NotSentError("the client was closed")
            self._busy.add(connection)
        return connection

    def _give_back(self, connection: Connection, keep: bool) -> None:
        with self._lock:
            self._busy.discard(connection)
            if keep and not self._closed:
                self._idle.append(connection)
            else:
                connection.close()

    def _close_idle(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    def _connect(self, patience: Patience) -> Connection:
        """Tries each address of the host's name. Those that failed most recently come last."""
        try:
            found = socket.getaddrinfo(self.endpoint.host, None, type=socket.SOCK_STREAM)
        except OSError as error:
            raise NotSentError(str(error)) from error
        addresses = {str(entry[4][0]) for entry in found}
        reason = ""
        for address in sorted(
            addresses, key=lambda a: (self._failed_at.get(a, 0), random.random())
        ):
            try:
                return self._open(address, patience)
            except OSError as error:
                self._failed_at[address] = time.monotonic()
                reason = str(error)
        raise NotSentError(reason)

    def _open(self, address: str, patience: Patience) -> Connection:
        with socket.create_connection((address, self.endpoint.port), patience.next_wait()) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            if self._tls is None:
                return Connection(plain.dup(), address)
            secured = self._tls.current().wrap_socket(plain, server_hostname=self.endpoint.host)
            return Connection(secured, address)
