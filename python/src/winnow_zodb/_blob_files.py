"""Local copies of blobs, since ZODB hands them to the application as files."""

import contextlib
import fcntl
import os
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

# Whoever was given a file's name gets this long to open it.
_SPARED_SECONDS = 60
# An uncommitted file that is this old was left by a process that died.
_ABANDONED_SECONDS = 7 * 24 * 3600


class BlobFiles:
    """Processes may share the folder: a file gets its name only once it is whole and durable."""

    def __init__(self, folder: str | os.PathLike[str] | None, database: int, capacity: int) -> None:
        self._folder = Path(folder or tempfile.mkdtemp(prefix="winnow-blobs-")).absolute()
        self._committed = self._folder / f"winnow-{database}"
        self._capacity = capacity
        self._bytes_until_trim = 0
        self._leave = None if folder else _remove_after_last_user(self, self._folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        self._made(self._committed)

    @property
    def temporary(self) -> Path:
        return self._made(self._folder / "winnow-tmp")

    def find(self, id: int, version: int) -> Path | None:
        path = self._path(id, version)
        try:
            _mark_used(path)
        except FileNotFoundError:
            return None
        return path

    def take(self, name: str) -> Path:
        """Moves the application's file to a temporary one."""
        path = self._new_file()
        shutil.move(name, path)
        _sync(path)
        return path

    def download(self, source: BinaryIO, id: int, version: int) -> Path:
        path = self._new_file()
        try:
            with path.open("wb") as file:
                shutil.copyfileobj(source, file, 1 << 20)
            _sync(path)
            return self.keep(path, id, version)
        finally:
            path.unlink(missing_ok=True)

    def keep(self, temporary: Path, id: int, version: int) -> Path:
        path = self._path(id, version)
        self._made(self._committed)
        path.parent.mkdir(exist_ok=True)
        self._bytes_until_trim -= temporary.stat().st_size
        temporary.chmod(0o400)
        _mark_used(temporary)
        temporary.replace(path)
        if self._bytes_until_trim <= 0:
            self._bytes_until_trim = self._capacity // 10
            with contextlib.suppress(RuntimeError):  # No thread starts at the interpreter's exit.
                threading.Thread(target=self._trim, name="winnow-blobs", daemon=True).start()
        return path

    def close(self) -> None:
        if self._leave:
            self._leave()

    def _made(self, subfolder: Path) -> Path:
        """These are only copies, so someone may have removed them all."""
        for it in self._folder, subfolder:
            it.mkdir(0o700, exist_ok=True)
        return subfolder

    def _path(self, id: int, version: int) -> Path:
        return self._committed / f"{id % 997}/{id}.{version}.blob"

    def _new_file(self) -> Path:
        descriptor, name = tempfile.mkstemp(dir=self.temporary)
        os.close(descriptor)
        return Path(name)

    def _trim(self) -> None:
        """Removes the files that were used longest ago. Others may be doing the same."""
        files = []
        with contextlib.suppress(OSError):
            for path in self._folder.glob("winnow-[0-9]*/*/*.blob"):
                with contextlib.suppress(OSError):
                    status = path.stat()
                    files.append((status.st_atime, status.st_size, path))
            for path in self.temporary.iterdir():
                with contextlib.suppress(OSError):
                    if path.stat().st_ctime < time.time() - _ABANDONED_SECONDS:
                        path.unlink()
        excess = sum(size for _, size, _ in files) - self._capacity
        for _, size, path in sorted(files):
            with contextlib.suppress(OSError):
                if excess > 0 and path.stat().st_atime < time.time() - _SPARED_SECONDS:
                    path.unlink()
            excess -= size


def _remove_after_last_user(user: object, folder: Path) -> Callable[[], object]:
    """Returns what a process calls to leave, which also runs at its exit. Forked children inherit
    the lock, so it is free only when the last of them has left."""
    shared = os.open(folder, os.O_RDONLY)
    fcntl.flock(shared, fcntl.LOCK_SH)

    def leave() -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            os.close(shared)
            alone = os.open(folder, os.O_RDONLY)
            cleanup.callback(os.close, alone)
            fcntl.flock(alone, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(folder, ignore_errors=True)

    return weakref.finalize(user, leave)


def _mark_used(path: Path) -> None:
    os.utime(path, ns=(time.time_ns(), path.stat().st_mtime_ns))


def _sync(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file)
