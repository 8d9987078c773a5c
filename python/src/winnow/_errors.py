"""One exception for each error of the API."""

from collections.abc import Iterable

from winnow.v1.winnow_pb2 import Failure


class WinnowError(Exception):
    """A call failed. It has stored nothing and never will, unless this is an `UnavailableError`.

    If you repeat a call yourself, `UnauthenticatedError`, `ForbiddenError` and a proxy's refusal
    say nothing about the earlier one.
    """

    def __init__(self, message: str, ids: Iterable[int] = ()) -> None:
        super().__init__(message)
        self.ids = tuple(ids)
        """The objects at fault."""


class InvalidError(WinnowError):
    """The request is malformed, creates an id above all that were handed out or skipped, or
    reuses a request id with other content."""


class UnauthenticatedError(WinnowError):
    """The token is wrong."""


class ForbiddenError(WinnowError):
    """The call needs the operator's token."""


class ConflictError(WinnowError):
    """A version is stale, a created id exists, or an object stayed locked."""


class DanglingReferenceError(WinnowError):
    """A write refers to an object that was reclaimed or never created."""


class ReclaimedError(WinnowError):
    """A write or a check names a reclaimed object."""


class SnapshotTooOldError(WinnowError):
    """The TID is older than the grace window, or is not in this database's history."""


class ExpiredError(WinnowError):
    """The request id was aborted, or its lease ended."""


class TooLargeError(WinnowError):
    """The request or its reply is past a limit."""


class UnavailableError(WinnowError):
    """The outcome is unknown. To learn a commit's, send it again with the same `request_id`."""

    request_id = ""
    """The request's id, or empty if none with an id was sent."""

    forgotten = False
    """Whether the cluster itself cannot know the outcome. Only reading the objects then tells."""

    recovery = 0
    """The forced recovery that may have lost a prepared transaction's abort. See `finish`."""


_BY_NUMBER: dict[int, type[WinnowError]] = {
    Failure.INVALID: InvalidError,
    Failure.UNAUTHENTICATED: UnauthenticatedError,
    Failure.FORBIDDEN: ForbiddenError,
    Failure.CONFLICT: ConflictError,
    Failure.DANGLING_REFERENCE: DanglingReferenceError,
    Failure.RECLAIMED: ReclaimedError,
    Failure.SNAPSHOT_TOO_OLD: SnapshotTooOldError,
    Failure.EXPIRED: ExpiredError,
    Failure.TOO_LARGE: TooLargeError,
    Failure.UNAVAILABLE: UnavailableError,
    Failure.ERROR_UNSPECIFIED: UnavailableError,
}


def error_of(failure: Failure) -> WinnowError:
    """An error that is newer than this client is a plain `WinnowError`."""
    error = _BY_NUMBER.get(failure.error, WinnowError)(failure.message, failure.ids)
    if isinstance(error, UnavailableError):
        error.forgotten, error.recovery = failure.forgotten, failure.recovery
    return error
