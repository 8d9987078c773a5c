"""Local copies of blobs, since ZODB hands them to the application as files."""

import contextlib
import errno
import fcntl
import os
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

_TEMPORARY = "winnow-blobs-"
# A temporary folder that has this in it, and is not locked, has lost all its users.
_WAS_LOCKED = "was-locked"
# An uncommitted file that is this old was left by a process that died.
_ABANDONED_SECONDS = 7 * 24 * 3600


class BlobFiles:
    """Processes may share the folder: a file gets its name only once it is whole and durable.

    Whoever was given a file's name must be able to open it, so each thread pins the last one.
    """

    def __init__(self, folder: str | os.PathLike[str] | None, database: int, capacity: int) -> None:
        self._folder = Path(folder or _new_temporary_folder()).absolute()
        self._committed = self._folder / f"winnow-{database}"
        self._capacity = capacity
        self._bytes_until_trim = 0
        self._least_free = capacity
        self._thread = threading.local()
        self._leave = None if folder else _remove_after_last_user(self, self._folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        self._made(self._committed)

    @property
    def temporary(self) -> Path:
        """Whoever asks is about to write there, so on a disk that is filling, this makes room."""
        folder = self._made(self._folder / "winnow-tmp")
        if self._free() <= self._least_free:
            self._trim(self._capacity)
        return folder

    def find(self, id: int, version: int) -> Path | None:
        path = self._path(id, version)
        try:
            self._thread.pin = _Pin(path)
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
            with path.open("wb", buffering=0) as file:
                while piece := source.read(1 << 20):
                    while piece:
                        piece = piece[self._write(file.fileno(), piece) :]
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
        self._thread.pin = _Pin(temporary)
        temporary.replace(path)
        if self._bytes_until_trim <= 0:
            self._bytes_until_trim = self._capacity // 10
            with contextlib.suppress(RuntimeError):  # No thread starts at the interpreter's exit.
                threading.Thread(
                    target=self._trim, args=[self._capacity], name="winnow-blobs", daemon=True
                ).start()
        return path

    def close(self) -> None:
        self._thread = threading.local()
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

    def _write(self, descriptor: int, piece: bytes) -> int:
        try:
            return os.write(descriptor, piece)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
        self._trim(0)
        return os.write(descriptor, piece)

    def _trim(self, capacity: int) -> None:
        """Removes the files that were used longest ago, until the rest is within the capacity and
        takes no more than it leaves free. Others may be doing the same."""
        files = []
        with contextlib.suppress(OSError):
            for path in self._folder.glob("winnow-[0-9]*/*/*.blob"):
                with contextlib.suppress(OSError):
                    status = path.stat()
                    files.append((status.st_atime, status.st_size, status.st_blocks * 512, path))
            for path in self._folder.glob("winnow-tmp/*"):
                with contextlib.suppress(OSError):
                    if path.stat().st_ctime < time.time() - _ABANDONED_SECONDS:
                        # ZODB makes a folder for the blobs of a savepoint.
                        shutil.rmtree(path) if path.is_dir() else path.unlink()
        with contextlib.suppress(OSError):
            excess = sum(it[1] for it in files) - capacity
            crowding = (sum(it[2] for it in files) - self._free()) // 2
            for _, size, on_disk, path in sorted(files):
                if max(excess, crowding) > 0 and _remove_unless_pinned(path):
                    excess, crowding = excess - size, crowding - on_disk
            self._least_free = min(self._capacity, self._free() // 2)

    def _free(self) -> int:
        return shutil.disk_usage(self._folder).free


class _Pin:
    """Keeps every process from trimming a file, for as long as this object lives."""

    def __init__(self, path: Path) -> None:
        descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_SH)


@contextlib.contextmanager
def _alone_with(path: Path) -> Iterator[None]:
    """Raises `BlockingIOError` if anybody holds its shared lock."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def _remove_unless_pinned(path: Path) -> bool:
    with contextlib.suppress(OSError), _alone_with(path):
        path.unlink()
    return not path.exists()


def _remove_unless_in_use(folder: Path) -> None:
    with contextlib.suppress(OSError), _alone_with(folder):
        shutil.rmtree(folder, ignore_errors=True)


def _new_temporary_folder() -> str:
    """First removes those that this user's killed processes have left."""
    for folder in Path(tempfile.gettempdir()).glob(f"{_TEMPORARY}*"):
        with contextlib.suppress(OSError):
            if folder.lstat().st_uid == os.geteuid() and (folder / _WAS_LOCKED).exists():
                _remove_unless_in_use(folder)
    return tempfile.mkdtemp(prefix=_TEMPORARY)


def _remove_after_last_user(user: object, folder: Path) -> Callable[[], object]:
    """Returns what a process calls to leave, which also runs at its exit. Forked children inherit
    the lock, so it is free only when the last of them has left."""
    shared = os.open(folder, os.O_RDONLY)
    fcntl.flock(shared, fcntl.LOCK_SH)
    (folder / _WAS_LOCKED).mkdir()

    def leave() -> None:
        with contextlib.suppress(OSError):
            os.close(shared)
            _remove_unless_in_use(folder)

    return weakref.finalize(user, leave)


def _mark_used(path: Path) -> None:
    os.utime(path, ns=(time.time_ns(), path.stat().st_mtime_ns))


def _sync(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file)
