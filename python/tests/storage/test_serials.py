import calendar
import random

import pytest
from persistent.timestamp import TimeStamp
from ZODB.utils import maxtid, p64, u64, z64

from winnow_zodb import serial_of, tid_of

MONTH_STARTS = [calendar.timegm((2028, month, 1, 0, 0, 0)) * 10**6 for month in range(1, 13)]


def test_serials_keep_the_time_and_the_order_of_tids() -> None:
    for tid in MONTH_STARTS + random.Random(0).sample(range(10**15, 4 * 10**15), 10_000):
        serial = serial_of(tid)
        assert serial_of(tid - 1) < serial < serial_of(tid + 1)
        assert [tid_of(p64(u64(serial) + step)) for step in (-1, 0, 1)] == [tid - 1, tid, tid]
        assert TimeStamp(serial).timeTime() == pytest.approx(tid / 1e6, abs=2e-6)


def test_the_first_and_the_last_serial() -> None:
    assert (serial_of(0), tid_of(z64)) == (z64, 0)
    assert 10**17 < tid_of(maxtid) < tid_of(b"\xff" * 8) < 2**63
