"""Keeps a connection sound when its step from one transaction to the next fails.

ZODB takes that step at the end of `commit()`, and reloads each stale persistent class in it. An
error from there would pass for the commit's own. A storage has no hook, so the method is wrapped.
"""

import functools
import logging
from typing import Any

from ZODB.Connection import Connection
from ZODB.POSException import POSError

from winnow_zodb._errors import AfterCommitError

_log = logging.getLogger("winnow_zodb")


def guard_boundaries(storage_class: Any) -> None:
    """Connections to other storages are not affected."""
    plain_step = Connection.newTransaction

    @functools.wraps(plain_step)
    def step(connection: Any, transaction: Any, sync: bool = True) -> None:
        storage = connection._normal_storage
        try:
            plain_step(connection, transaction, sync)
        except BaseException as error:
            if not isinstance(storage, storage_class):
                raise
            storage._reader.call_all_stale()  # Only some of its objects have been invalidated.
            status = getattr(transaction, "status", "") if isinstance(error, POSError) else ""
            if status == "Committed":
                raise AfterCommitError(
                    f"the transaction has committed, but the next could not begin: {error}"
                ) from error
            if status != "Committing":
                raise
            # The commit has failed, and its own error, which says how, is about to be raised.
            _log.warning("After a failed commit, the next transaction could not begin: %s", error)

    Connection.newTransaction = step
