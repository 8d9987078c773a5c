"""Winnow's errors in ZODB's terms.

Zope runs a request again after any `TransientError`, so only conflicts may be one.
"""

import functools
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from ZODB.POSException import ReadConflictError, StorageError

import winnow

P = ParamSpec("P")
T = TypeVar("T")


class DisconnectedError(StorageError):
    """The cluster gave no answer within the timeout. The transaction has not committed."""


class UnfinishedCommitError(StorageError):
    """The vote passed, but the finish failed or got no answer. The transaction's other resources
    may have committed, so do not simply run it again."""


class AfterCommitError(StorageError):
    """The transaction has committed, but the next could not begin. Abort before you go on, and do
    not run the transaction again."""


def translated(method: Callable[P, T]) -> Callable[P, T]:
    @functools.wraps(method)
    def call(*arguments: P.args, **keywords: P.kwargs) -> T:
        try:
            return method(*arguments, **keywords)
        except winnow.SnapshotTooOldError as error:
            raise ReadConflictError(f"the snapshot can no longer be read: {error}") from error
        except winnow.UnavailableError as error:
            raise DisconnectedError(str(error)) from error
        except winnow.TooLargeError as error:
            raise StorageError(f"too large for Winnow: {error}") from error
        except winnow.WinnowError as error:
            raise StorageError(str(error)) from error

    return call
