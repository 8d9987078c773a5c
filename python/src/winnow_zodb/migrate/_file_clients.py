"""Finds out whether a site has a FileStorage open.

ZODB puts its lock beside the name that it was given, which may be a symbolic link that the operator
does not name. So the processes' open files are looked at too.
"""

import contextlib
import fcntl
import os
import stat
from pathlib import Path

from winnow_zodb.migrate import MigrationError

_PROCESSES = Path("/proc")


def has_writer(path: Path) -> bool:
    """Raises an error if that cannot be known."""
    file = path.resolve()
    locks = [it for name in (path, file) if (it := Path(f"{name}.lock")).exists()]
    if any(map(_is_held, locks)) or _is_open_for_writing(file):
        return True
    sees_its_owner = os.geteuid() in (0, file.stat().st_uid) and (_PROCESSES / "self/fd").exists()
    if not (locks or sees_its_owner):
        raise MigrationError(
            f"there is no {path}.lock, so it is not known whether the site has stopped; name the"
            " file as the site's configuration does"
        )
    return False


def _is_held(lock: Path) -> bool:
    try:
        with lock.open() as opened:
            fcntl.flock(opened, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


def _is_open_for_writing(file: Path) -> bool:
    """Among the processes that this user may look at."""
    for process in _PROCESSES.glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for link in (process / "fd").iterdir():
                with contextlib.suppress(OSError):
                    if link.readlink() == file and link.lstat().st_mode & stat.S_IWUSR:
                        return True
    return False
