"""Cuts a transaction that is too large for one request into parts."""

from collections.abc import Iterator, Sequence

from winnow.v1 import winnow_pb2 as api

# The limits of one commit. Staging costs more, so it is only for what is past them.
_COMMIT_OBJECTS = 100_000
_COMMIT_BYTES = 32 << 20

_PARTS_A_COMMIT = 4


def needs_parts(writes: Sequence[api.Write], checks: Sequence[api.Check]) -> bool:
    return (
        max(len(writes), len(checks)) > _COMMIT_OBJECTS or sum(map(_size, writes)) > _COMMIT_BYTES
    )


def split(
    writes: Sequence[api.Write], checks: Sequence[api.Check]
) -> Iterator[tuple[Sequence[api.Write], Sequence[api.Check]]]:
    most_objects, most_bytes = _COMMIT_OBJECTS // _PARTS_A_COMMIT, _COMMIT_BYTES // _PARTS_A_COMMIT
    part: list[api.Write] = []
    size = 0
    for write in writes:
        if part and (len(part) == most_objects or size + _size(write) > most_bytes):
            yield part, ()
            part, size = [], 0
        part.append(write)
        size += _size(write)
    if part:
        yield part, ()
    for start in range(0, len(checks), most_objects):
        yield (), checks[start : start + most_objects]


def targets(writes: Sequence[api.Write]) -> Iterator[Sequence[int]]:
    """The existing objects that the writes refer to, as many at a time as `keep` takes."""
    created = {write.id for write in writes if not write.version}
    ids = sorted({id for write in writes for id in write.refs} - created)
    for start in range(0, len(ids), _COMMIT_OBJECTS):
        yield ids[start : start + _COMMIT_OBJECTS]


def _size(write: api.Write) -> int:
    """A little more than the cluster counts."""
    return write.ByteSize()
