"""Opens the old database from its Data.fs, or from a configuration file that names it."""

import contextlib
import io
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import ZConfig
import ZODB.config
from ZODB.FileStorage import packed_version
from ZODB.POSException import StorageError

from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._sources import FileSource, RelStorageSource, Source, ZeoSource

_LARGEST_CONFIGURATION = 1 << 20
_DIRECTIVE = re.compile(r"^[ \t]*%(?:import|define)\s.*$", re.M)
_SECTION = re.compile(
    r"^[ \t]*<(blobstorage|filestorage|zeoclient|clientstorage|relstorage)\b.*?^[ \t]*</\1>",
    re.M | re.S | re.I,
)
_INCLUDE = re.compile(r"^[ \t]*%include\s", re.M)
_DATABASE = re.compile(r"^[ \t]*<zodb_db\b.*?^[ \t]*</zodb_db>", re.M | re.S | re.I)
_MOUNTED_AT_ROOT = re.compile(r"^[ \t]*mount-point[ \t]+/\s*$", re.M | re.I)


@contextlib.contextmanager
def open_source(path: Path, blob_dir: Path | None, downloads: Path) -> Iterator[Source]:
    with path.open("rb") as file:
        start = file.read(_LARGEST_CONFIGURATION)
    if start.startswith(packed_version):
        with contextlib.closing(FileSource(path, blob_dir)) as file_source:
            yield file_source
        return
    if start.startswith(b"FS21"):
        raise MigrationError(f"{path} is from Python 2; convert it with zodbupdate first")
    if blob_dir:
        raise MigrationError("--blob-dir goes with a Data.fs; a configuration names its own")
    factory = _storage_section(path, start.decode(errors="replace"))
    settings = factory.config
    folder = Path(settings.blob_dir) if settings.blob_dir else None
    if settings.getSectionType() == "blobstorage":
        settings = settings.base.config
    if settings.getSectionType() == "filestorage":
        with contextlib.closing(FileSource(Path(settings.path), folder)) as file_source:
            yield file_source
    elif settings is not factory.config:
        raise MigrationError("a <blobstorage> can be read only around a <filestorage>")
    else:
        with _connected(factory, downloads) as source:
            yield source


def _storage_section(path: Path, text: str) -> Any:
    """Passes over all else, so that the file may be a zope.conf or a zeo.conf as it is."""
    sections = [it[0] for it in _SECTION.finditer(text)]
    if len(sections) != 1:
        raise MigrationError(
            f"{path} must be a Data.fs, or a configuration with one <filestorage>, <zeoclient>,"
            f" <clientstorage> or <relstorage>; it has {len(sections)}"
        )
    if _INCLUDE.search(text) and not any(
        sections[0] in it and _MOUNTED_AT_ROOT.search(it) for it in _DATABASE.findall(text)
    ):
        raise MigrationError(
            f"{path} has an %include, which may hold the main database; give a file with only the"
            " storage that you want to move"
        )
    wanted = io.StringIO("\n".join([*_DIRECTIVE.findall(text), *sections]))
    return ZConfig.loadConfigFile(ZODB.config.getStorageSchema(), wanted)[0].storage


@contextlib.contextmanager
def _connected(factory: Any, downloads: Path) -> Iterator[Source]:
    """Keeps out of the caches that the configuration names, since a running Zope uses them.

    It reads only the primary, since a replica may lack the last commits. A ZEO client that asks for
    a writable server finds the primary as the site does, and asking writes nothing.
    """
    settings = factory.config
    zeo = settings.getSectionType() != "relstorage"
    if not zeo and settings.replica_conf:
        raise MigrationError(
            "with replica-conf, a replica that lacks the last commits may answer; give a"
            " <relstorage> section that names only the primary"
        )
    downloading = not (settings.blob_dir and getattr(settings, "shared_blob_dir", True))
    changes: dict[str, object] = dict.fromkeys(["client", "cache_path", "cache_local_dir"])
    changes |= {"create_schema": False, "blob_cache_size": None}
    changes |= {"read_only": not zeo, "read_only_fallback": False, "ro_replica_conf": None}
    if downloading:
        shutil.rmtree(downloads, ignore_errors=True)
        changes |= {"blob_dir": str(downloads), "shared_blob_dir": False}
    for key in changes.keys() & settings.getSectionAttributes():
        setattr(settings, key, changes[key])
    if zeo:
        servers = ", ".join(str(it.address) for it in settings.server)
        with contextlib.closing(_zeo_primary(factory, servers)) as storage:
            yield ZeoSource(storage, f"ZEO storage {settings.storage} at {servers}", downloading)
    else:
        with contextlib.closing(factory.open()) as storage:
            name = f"RelStorage at {_address(settings)}"
            kind = settings.adapter.config.getSectionType()
            yield RelStorageSource(storage, name, downloading, kind)


def _zeo_primary(factory: Any, servers: str) -> Any:
    try:
        return factory.open()
    except StorageError as error:
        raise MigrationError(
            f"no writable ZEO server answers at {servers}, and a read-only one may be a replica"
            f" that lacks the last commits: {error}"
        ) from error


def _address(settings: Any) -> str:
    """What tells a RelStorage from others, without its password."""
    adapter = settings.adapter.config
    keys = "dsn", "host", "port", "unix_socket", "db", "data_dir"
    text = " ".join(str(value) for key in keys if (value := getattr(adapter, key, None)))
    return re.sub(r"password\s*=\s*('(\\.|[^'\\])*'|\S+)|(?<=//)\S*@", "", text)
