"""The object that keeps all migrated objects after the end, until the operator releases them.

Another database, such as a mounted one, may refer to any of them, and a migration cannot see that.
So the last commit hands the chain of anchors to the keeper, and detaches nothing.
"""

from collections.abc import Callable, Sequence

import winnow
from winnow import api
from winnow_zodb._bodies import KEEPER, MARKER, keeper_of, migration_end
from winnow_zodb.migrate import MigrationError

NEW = KEEPER + b"new"
_SEALED = KEEPER + b"sealed"
_ONLY_DELETED = KEEPER + b"only deleted"


def seal(client: winnow.Client) -> None:
    """Writes it once more. An undo of the commit that ended the migration, which would take the
    site's root away, is then refused as a conflict."""
    if (keeper := _find(client)) and keeper.data == NEW:
        _write(client, keeper, keeper.refs, _SEALED)


def keeps_objects(client: winnow.Client) -> bool:
    return bool((holder := _find_holder(client)) and holder.refs)


def release_garbage(client: winnow.Client, find_deleted: Callable[[], Sequence[int]]) -> int | None:
    """Goes on keeping only what the site has deleted. Returns the TID, if it made a commit.

    An object that is made first holds those, so their release does not stop an undo of this.
    """
    if not (keeper := _find(client)) or _is_released(keeper):
        return None
    holder = api.Write(refs=find_deleted(), id=client.new_id())
    refs = [*keeper.refs, holder.id]
    end = b" %d" % migration_end(keeper)
    both = api.Write(id=keeper.id, version=keeper.version, refs=refs, data=_SEALED + end)
    keeper.version = client.commit([both, holder]).tid
    return _write(client, keeper, [holder.id], _ONLY_DELETED + end)


def release_deleted(client: winnow.Client) -> int | None:
    """Follows `release_garbage` in a commit of its own, so that a preview names each top."""
    if (holder := _find_holder(client)) and holder.refs and not holder.data:
        return _write(client, holder, [], b"")
    return None


def _is_released(keeper: api.StoredObject) -> bool:
    return keeper.data.startswith(_ONLY_DELETED)


def _find_holder(client: winnow.Client) -> api.StoredObject | None:
    keeper = _find(client)
    return client.get(keeper.refs[0]) if keeper and _is_released(keeper) else keeper


def _write(
    client: winnow.Client, keeper: api.StoredObject, refs: Sequence[int], data: bytes
) -> int:
    write = api.Write(id=keeper.id, version=keeper.version, refs=refs, data=data)
    return client.commit([write]).tid


def _find(client: winnow.Client) -> api.StoredObject | None:
    root = client.get(winnow.ROOT)
    if root.data.startswith(MARKER):
        raise MigrationError("the migration has not ended; run it with --finish first")
    return keeper_of(client, root)
