"""Sends each call to a gateway, and repeats it unchanged until it has a verdict."""

import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from google.protobuf.message import DecodeError, Message

from winnow._connection import Patience, Response
from winnow._errors import (
    ConflictError,
    ForbiddenError,
    InvalidError,
    SnapshotTooOldError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    WinnowError,
    error_of,
)
from winnow._gateway import CONTENT_TYPE, Doubt, Endpoint, Gateway, NotSentError
from winnow._per_process import PerProcess
from winnow._token import TokenSource
from winnow._trust import TrustSource
from winnow.v1.winnow_pb2 import Failure

POLL_MS = 5000
"""A proxy ends a call that is silent for long, so a long wait is made of such short ones."""

R = TypeVar("R", bound=Message)
T = TypeVar("T")

_MAX_PAUSE = 0.25

# A gateway may be silent for a second longer for each so many bytes of the request.
_BYTES_A_SECOND = 2_000_000

# What a proxy says when a repeat would fare no better.
_PROXY_REFUSALS: dict[int, type[WinnowError]] = {
    400: InvalidError,
    401: UnauthenticatedError,
    403: ForbiddenError,
    404: InvalidError,
    405: InvalidError,
    413: TooLargeError,
    415: InvalidError,
    431: TooLargeError,
}


class Calls:
    """A process keeps to one gateway while it works: where a commit's objects were read, it can be
    validated without asking a store. Each process draws its own order, which spreads the load."""

    def __init__(
        self,
        endpoints: Sequence[Endpoint],
        token: TokenSource,
        tls: TrustSource | None,
        timeout: float,
        attempt_timeout: float,
    ) -> None:
        self._gateways = PerProcess(
            lambda: [Gateway(it, token, tls) for it in random.sample(endpoints, len(endpoints))]
        )
        self._timeout = timeout
        self._attempt_timeout = attempt_timeout
        self.closed = False

    def call(
        self,
        name: str,
        request: Message,
        reply: type[R],
        *,
        writes: bool = False,
        may_take: float = 0,
        stop: threading.Event | None = None,
    ) -> R:
        """`may_take` is how many seconds a sound gateway may work before it answers."""
        body = request.SerializeToString()
        silence = self._attempt_timeout + len(body) / _BYTES_A_SECOND
        deadline = time.monotonic() + self._timeout
        tried: list[Gateway] = []
        may_have_acted = False
        cause = ""
        while not (self.closed or (stop and stop.is_set())):
            # The clock is read after the pause: a process that was frozen must not repeat late.
            now = time.monotonic()
            if now >= deadline:
                raise _unknown(f"no answer in {self._timeout:g} s; {cause}", request)
            gateway = self._pick(tried)
            patience = _patience(gateway, silence, may_take, deadline)
            doubt = Doubt.CALL_FAILED
            try:
                response = gateway.send(name, body, patience, fresh=bool(tried))
                if response.status == 200 and response.content_type == CONTENT_TYPE:
                    return reply.FromString(response.body)
                failure: Exception = _refusal(response, may_have_acted)
            except TimeoutError:
                failure, doubt = TimeoutError("silent"), Doubt.CALL_UNANSWERED
                silence *= 2
                # Others may be frozen too, and trying each in turn would use up the time.
                for other in self._gateways.get():
                    if other is not gateway:
                        other.probe_if_due()
            except (OSError, DecodeError) as error:
                failure = error
            if isinstance(failure, _OutcomeHiddenError):
                raise _unknown(str(failure), request)
            if isinstance(failure, UnavailableError) and failure.forgotten:
                raise _about(request, failure)
            if isinstance(failure, WinnowError) and not isinstance(failure, UnavailableError):
                raise failure
            may_have_acted |= writes and not isinstance(failure, NotSentError)
            # A last attempt that the deadline cut short says less than an earlier one.
            if not cause or time.monotonic() < deadline:
                cause = f"{gateway.endpoint.url}: {failure}"
            gateway.suspect(doubt)
            if tried:
                _pause(len(tried))
            elif may_take:
                deadline = time.monotonic() + self._timeout  # A sound wait uses none of it up.
            tried.append(gateway)
        raise _unknown("the client was closed", request)

    def until_no_conflict(self, work: Callable[[], T]) -> T:
        """Repeats work that failed only because what it had read went out of date."""
        deadline = time.monotonic() + self._timeout
        failures = 0
        while True:
            try:
                return work()
            except (ConflictError, SnapshotTooOldError):
                if time.monotonic() >= deadline:
                    raise
            _pause(failures)
            failures += 1

    def close(self) -> None:
        self.closed = True
        for gateway in self._gateways.get():
            gateway.close()

    def _pick(self, tried: list[Gateway]) -> Gateway:
        gateways = self._gateways.get()
        if not tried and not gateways[0].doubt:
            return gateways[0]
        for gateway in gateways:
            if gateway.doubt:
                gateway.probe_if_due()
        return min(gateways, key=lambda it: (it.doubt, tried.count(it)))


class _OutcomeHiddenError(Exception):
    """A repeat was turned away unread, which says nothing of the attempts before it."""


def _patience(gateway: Gateway, silence: float, may_take: float, deadline: float) -> Patience:
    if not may_take:
        return Patience(silence, deadline)
    answer_by = time.monotonic() + may_take
    return Patience(
        silence + min(may_take, 10),
        deadline + may_take,
        lambda: time.monotonic() < answer_by and gateway.is_running(),
    )


def _refusal(response: Response, may_have_acted: bool) -> Exception:
    if response.content_type == CONTENT_TYPE:
        error = error_of(Failure.FromString(response.body))
        unread = isinstance(error, UnauthenticatedError | ForbiddenError)
    else:
        kind = _PROXY_REFUSALS.get(response.status, UnavailableError)
        error = kind(
            f"HTTP {response.status} from a proxy, another server or a gateway older than 0.3.0:"
            f" {response.body[:200]!r}"
        )
        unread = kind is not UnavailableError
    if unread and may_have_acted:
        return _OutcomeHiddenError(f"an attempt went unanswered, and its repeat got: {error}")
    return error


def _unknown(reason: str, request: Message) -> UnavailableError:
    return _about(request, UnavailableError(reason))


def _about(request: Message, error: UnavailableError) -> UnavailableError:
    error.request_id = getattr(request, "request_id", "")
    return error


def _pause(failures: int) -> None:
    time.sleep(random.uniform(0, min(_MAX_PAUSE, 0.002 * 2 ** min(failures, 10))))
