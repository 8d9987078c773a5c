"""Finds the other clients of a RelStorage, which only its SQL database knows."""

import fcntl
from pathlib import Path
from typing import Any

from winnow_zodb.migrate import MigrationError

_OTHER_SESSIONS = {
    # Autovacuum has no user. A standby knows nothing of the primary's sessions, and gives NULL.
    "postgresql": """
        SELECT CASE WHEN NOT pg_is_in_recovery() THEN count(*) END FROM pg_stat_activity
        WHERE datname = current_database() AND pid <> pg_backend_pid() AND usesysid IS NOT NULL""",
    # Without the PROCESS privilege, the list quietly lacks other users, but innodb_trx fails.
    "mysql": """
        SELECT count(*), (SELECT count(*) FROM information_schema.innodb_trx)
        FROM information_schema.processlist WHERE db = database() AND id <> connection_id()""",
}


def has_clients(kind: str, adapter: Any) -> bool:
    """`kind` is the name of the adapter's section. The caller must have closed its own storage."""
    if kind == "sqlite3":
        return _is_locked(Path(adapter.connmanager.path))
    if kind not in _OTHER_SESSIONS:
        raise _not_known(f"the sessions of {kind} cannot be listed")

    def count(_connection: Any, cursor: Any) -> Any:
        cursor.execute(_OTHER_SESSIONS[kind])
        return cursor.fetchall()[0][0]

    try:
        sessions = adapter.connmanager.open_and_call(count)
    except adapter.driver.driver_module.Error as error:
        raise _not_known(str(error).strip()) from error
    if sessions is None:
        raise _not_known("its server is a standby")
    return bool(sessions)


def _is_locked(path: Path) -> bool:
    """Each connection to a database with a write-ahead log holds a shared lock on its file."""
    try:
        with path.open("r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except OSError as error:
        raise _not_known(str(error)) from error
    return False


def _not_known(why: str) -> MigrationError:
    return MigrationError(
        f"it is not known whether the old database has other clients: {why}. Make sure that all"
        " are stopped, and add --clients-stopped"
    )
