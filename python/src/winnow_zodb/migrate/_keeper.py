"""The object that keeps all migrated objects after the end, until the operator releases them.

Another database, such as a mounted one, may refer to any of them, and a migration cannot see that.
So the last commit hands the chain of anchors to the keeper, and detaches nothing.
"""

import winnow
from winnow import api
from winnow_zodb._bodies import KEEPER, MARKER, keeper_of
from winnow_zodb.migrate import MigrationError

NEW = KEEPER + b"new"
_SEALED = KEEPER + b"sealed"


def seal(client: winnow.Client) -> None:
    """Writes it once more. An undo of the commit that ended the migration, which would take the
    site's root away, is then refused as a conflict."""
    if (keeper := _find(client)) and keeper.data == NEW:
        again = api.Write(id=keeper.id, version=keeper.version, refs=keeper.refs, data=_SEALED)
        client.commit([again])


def keeps_objects(client: winnow.Client) -> bool:
    return bool((keeper := _find(client)) and keeper.refs)


def release(client: winnow.Client) -> int | None:
    """Returns the commit's TID, unless nothing was kept."""
    if (keeper := _find(client)) and keeper.refs:
        return client.commit([api.Write(id=keeper.id, version=keeper.version, data=_SEALED)]).tid
    return None


def _find(client: winnow.Client) -> api.StoredObject | None:
    root = client.get(winnow.ROOT)
    if root.data.startswith(MARKER):
        raise MigrationError("the migration has not ended; run it with --finish first")
    return keeper_of(client, root)
