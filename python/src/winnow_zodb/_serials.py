"""Winnow's numbers as ZODB's strings of 8 bytes, and back.

A TID counts microseconds since 1970. A serial has 4 bytes of minutes since 1900, in months of 31
days, and 4 bytes for the part of a minute. That is finer, so each TID has a serial of its own.
The serials between those are left for migrated objects, whose versions must be looked up.
"""

import calendar
import functools
import time

from persistent.timestamp import TimeStamp

NO_SERIAL = bytes(8)

_MINUTE = 60_000_000


def id_of(oid: bytes) -> int:
    return int.from_bytes(oid, "big")


def oid_of(id: int) -> bytes:
    return id.to_bytes(8, "big")


@functools.lru_cache(4096)
def serial_of(tid: int) -> bytes:
    """The `_p_serial` of the objects that the commit at this TID wrote."""
    if not tid:
        return NO_SERIAL
    year, month, day, hour, minute = time.gmtime(tid // 1_000_000)[:5]
    minutes = ((((year - 1900) * 12 + month - 1) * 31 + day - 1) * 24 + hour) * 60 + minute
    part = (((tid % _MINUTE) << 32) + _MINUTE - 1) // _MINUTE
    return (minutes << 32 | part).to_bytes(8, "big")


@functools.lru_cache(4096)
def tid_of(serial: bytes) -> int:
    """The last TID that is not after this serial, as Winnow's commands take it."""
    minutes, part = divmod(int.from_bytes(serial, "big"), 1 << 32)
    days, minute = divmod(minutes, 24 * 60)
    months, day = divmod(days, 31)
    year, month = 1900 + months // 12, months % 12 + 1
    start = calendar.timegm((year, month, 1, 0, 0, 0)) * 1_000_000
    length = calendar.monthrange(year, month)[1] * 24 * 60 * _MINUTE
    offset = (day * 24 * 60 + minute) * _MINUTE + (part * _MINUTE >> 32)
    return max(0, start + min(offset, length - 1))


def tid_before(serial: bytes) -> int:
    tid = tid_of(serial)
    return max(0, tid - 1) if serial_of(tid) == serial else tid


def is_migrated(serial: bytes) -> bool:
    return serial_of(tid_of(serial)) != serial


def as_migrated(serial: bytes) -> bytes:
    """One old serial in 72 is also a TID's. It moves by 14 ns, to where `_p_mtime` is the same."""
    if is_migrated(serial):
        return serial
    later = oid_of(id_of(serial) + 1)
    same_time = TimeStamp(later).timeTime() == TimeStamp(serial).timeTime()
    return later if same_time else oid_of(id_of(serial) - 1)
