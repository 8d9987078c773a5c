"""Who made each transaction, and why. Winnow keeps that as the commit's metadata, for a window."""

import itertools
import logging
import struct
from collections.abc import Iterator
from typing import Any

from ZODB.Connection import TransactionMetaData

import winnow
from winnow_zodb._bodies import record_and_serial
from winnow_zodb._reads import read_as_of, versions_of
from winnow_zodb._serials import serial_of, tid_of

_log = logging.getLogger("winnow_zodb")

Entry = dict[str, Any]

# The mark, and the lengths of the user and the description. Those two follow, then the extension.
_HEAD = struct.Struct(">6sII")
_MARK = b"zodb/1"
_ROOM = (64 << 10) - _HEAD.size


def metadata_of(transaction: Any) -> bytes:
    """FileStorage takes 64 KiB of each part, and Winnow as much of all three. So the description is
    cut first. The extension is a pickle, which cannot be cut, only left out."""
    told = TransactionMetaData(transaction.user, transaction.description)  # It encodes text.
    user, extension = _cut(told.user, _ROOM), transaction.extension_bytes
    if len(user) + len(extension) > _ROOM:
        _log.warning("A transaction's extended info of %d bytes is not kept", len(extension))
        extension = b""
    description = _cut(told.description, _ROOM - len(user) - len(extension))
    return b"".join((_HEAD.pack(_MARK, len(user), len(description)), user, description, extension))


def transactions(client: winnow.Client) -> Iterator[Entry]:
    """Newest first. Commits that ZODB did not make, such as a blob's upload, are left out."""
    page = client.list_commits()
    while page.commits:
        for commit in page.commits:
            if commit.metadata.startswith(_MARK):
                yield {**_entry(commit.tid, commit.metadata), "id": b"%d" % commit.tid}
        last = winnow.Snapshot(page.commits[-1].tid, page.history)
        page = client.list_commits(before=last, limit=1000)


def revisions(client: winnow.Client, id: int) -> Iterator[Entry]:
    """Newest first."""
    for it in versions_of(client, id):
        serial, size = serial_of(it.version), it.size
        if not it.metadata and (found := read_as_of(client, id, it.version)):
            record, serial = record_and_serial(found[0])
            size = len(record)
        if not size:  # As Winnow or a migration made it, before it had a record.
            return
        yield {**_entry(tid_of(serial), it.metadata), "tid": serial, "serial": serial, "size": size}


def part_of(entries: Iterator[Entry], first: int, last: int) -> list[Entry]:
    """As everywhere in ZODB, a negative `last` is a number of entries."""
    return list(itertools.islice(entries, first, first - last if last < 0 else last))


def _cut(text: bytes, room: int) -> bytes:
    """Cuts between two characters, since ZODB decodes the text again."""
    if len(text) <= room:
        return text
    return (text[: max(0, room - 3)].decode(errors="ignore") + "...").encode()[:room]


def _entry(tid: int, metadata: bytes) -> Entry:
    told = TransactionMetaData()
    if metadata.startswith(_MARK):
        _, user, description = _HEAD.unpack_from(metadata)
        rest = metadata[_HEAD.size :]
        end = user + description
        told = TransactionMetaData(rest[:user], rest[user:end], rest[end:])
    known = {"time": tid / 1e6, "user_name": told.user, "description": told.description}
    return {**told.extension, **known}
