"""A ZODB storage on Winnow: `ZODB.DB(WinnowStorage(gateway_urls, token))`."""

from winnow_zodb._errors import AfterCommitError, DisconnectedError, UnfinishedCommitError
from winnow_zodb._serials import serial_of, tid_of
from winnow_zodb._storage import WinnowStorage

__all__ = [
    "AfterCommitError",
    "DisconnectedError",
    "UnfinishedCommitError",
    "WinnowStorage",
    "serial_of",
    "tid_of",
]
