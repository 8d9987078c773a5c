"""The client of Winnow. Start with `Client`; `api` has the messages of winnow.proto."""

import pkgutil

from winnow._attachments import Attachments
from winnow._client import ROOT, Client, Committed
from winnow._errors import (
    ConflictError,
    DanglingReferenceError,
    ExpiredError,
    ForbiddenError,
    InvalidError,
    ReclaimedError,
    SnapshotTooOldError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    WinnowError,
)
from winnow._operator import Operator
from winnow._prepared import Prepared
from winnow._snapshots import HasSnapshot, Snapshot
from winnow._subscription import Subscription
from winnow._transaction import Transaction
from winnow.v1 import winnow_pb2 as api

# This package must not hide the gRPC stubs that a program has generated for itself in winnow.v1.
__path__ = pkgutil.extend_path(__path__, __name__)

__all__ = [
    "ROOT",
    "Attachments",
    "Client",
    "Committed",
    "ConflictError",
    "DanglingReferenceError",
    "ExpiredError",
    "ForbiddenError",
    "HasSnapshot",
    "InvalidError",
    "Operator",
    "Prepared",
    "ReclaimedError",
    "Snapshot",
    "SnapshotTooOldError",
    "Subscription",
    "TooLargeError",
    "Transaction",
    "UnauthenticatedError",
    "UnavailableError",
    "WinnowError",
    "api",
]
