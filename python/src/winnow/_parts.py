"""Cuts a transaction that is too large for one request into parts."""

from collections.abc import Iterator, Sequence

from winnow._errors import TooLargeError
from winnow.v1 import winnow_pb2 as api

# The limits of a transaction. The cluster would say so only after all that had been sent.
_MOST_BYTES = 2 << 30
_MOST_OBJECTS = 2_500_000

_MOST_IDS_KEPT = 100_000

# A request holds up other commits while it is logged, and the smallest node must hold it.
_WEIGHT_OF_A_REQUEST = 4 << 20
_WEIGHT_OF_A_PART = 1 << 20
_WEIGHT_OF_AN_OBJECT = 200


def needs_parts(writes: Sequence[api.Write], checks: Sequence[api.Check]) -> bool:
    weight = _WEIGHT_OF_AN_OBJECT * (len(writes) + len(checks))
    return weight > _WEIGHT_OF_A_REQUEST or weight + sum(map(_size, writes)) > _WEIGHT_OF_A_REQUEST


def split(
    writes: Sequence[api.Write], checks: Sequence[api.Check]
) -> Iterator[tuple[Sequence[api.Write], Sequence[api.Check]]]:
    sizes = list(map(_size, writes))
    if sum(sizes) > _MOST_BYTES or max(len(writes), len(checks)) > _MOST_OBJECTS:
        raise TooLargeError(
            f"{sum(sizes)} bytes, {len(writes)} writes and {len(checks)} checks in one transaction;"
            f" the limit is {_MOST_BYTES} bytes, {_MOST_OBJECTS} writes and as many checks"
        )
    start = weight = 0
    for at, size in enumerate(sizes):
        if weight >= _WEIGHT_OF_A_PART or (weight and weight + size > _WEIGHT_OF_A_REQUEST):
            yield writes[start:at], ()
            start, weight = at, 0
        weight += size + _WEIGHT_OF_AN_OBJECT
    if writes:
        yield writes[start:], ()
    step = _WEIGHT_OF_A_PART // _WEIGHT_OF_AN_OBJECT
    for start in range(0, len(checks), step):
        yield (), checks[start : start + step]


def targets(writes: Sequence[api.Write]) -> Iterator[Sequence[int]]:
    """The existing objects that the writes refer to, as many at a time as `keep` takes."""
    created = {write.id for write in writes if not write.version}
    ids = sorted({id for write in writes for id in write.refs} - created)
    for start in range(0, len(ids), _MOST_IDS_KEPT):
        yield ids[start : start + _MOST_IDS_KEPT]


def _size(write: api.Write) -> int:
    """As the cluster counts it."""
    return len(write.data) + 8 * len(write.refs)
