"""Refuses to work beside a database that may refer to this one's objects.

ZODB lets each database of a multi-database store references into the others, unless it is told not
to. Winnow never sees those, and would reclaim what only they refer to. A database may be added at
any time, and a storage has no hook for that, so `DB.open` is wrapped. Adding one also calls it.
"""

import functools
from typing import Any

from ZODB import DB
from ZODB.POSException import StorageError


def refuse_outside_references(storage_class: Any) -> None:
    """A multi-database without this storage is not affected."""
    plain_open = DB.open

    @functools.wraps(plain_open)
    def guarded_open(db: Any, *arguments: Any, **keywords: Any) -> Any:
        # One that has been closed stays in the others' dict, and has an empty one itself.
        databases = [it for it in list(db.databases.values()) if it.databases]
        # Winnow's own storages refuse to store such a reference.
        ours = [it for it in databases if isinstance(it.storage, storage_class)]
        guarded = [it for it in ours if not it.storage._allows_outside_references]
        referring = [it for it in databases if it not in ours and it.xrefs]
        if guarded and referring:
            raise StorageError(_refusal(guarded[0].database_name, referring[0].database_name))
        return plain_open(db, *arguments, **keywords)

    DB.open = guarded_open


def _refusal(ours: str, other: str) -> str:
    return (
        f"the database {other!r} may store references into {ours!r}, and Winnow would reclaim what"
        f" only those refer to. Give {other!r} 'allow-implicit-cross-references false', or"
        " xrefs=False. If it has such references already, do not release a migration. To accept"
        " the loss instead, give <winnow> 'allow-outside-references true'"
    )
