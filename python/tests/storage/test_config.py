import contextlib
from pathlib import Path
from typing import Any

import pytest
import ZODB.config
from ZConfig import ConfigurationError
from ZODB.POSException import ReadOnlyError, StorageError, Unsupported
from ZODB.tests.hexstorage import HexStorage

from storage.databases import Databases, Session


def opened(*lines: str) -> Any:
    text = "\n".join(["%import winnow_zodb", "<zodb>", "<winnow>", *lines, "</winnow>", "</zodb>"])
    return contextlib.closing(ZODB.config.databaseFromString(text))


def test_a_section_names_a_cluster_file_or_gateways(databases: Databases, tmp_path: Path) -> None:
    cluster = databases.cluster
    with opened(f"cluster {cluster.folder}/cluster.json", f"blob-dir {tmp_path}/new/blobs") as db:
        Session(db).put(a=1)
        assert db.storage.temporaryDirectory().startswith(f"{tmp_path}/new/blobs")

    (tmp_path / "token").write_text(cluster.application_token + "\n")
    gateways = [f"gateway {url}" for url in cluster.urls]
    rest = "read-only true", "name main", "cache-size 1MB", "timeout 2m", "lease 45s"
    with opened(*gateways, f"token-file {tmp_path}/token", *rest) as db:
        assert (db.getName(), Session(db).root["a"]) == ("main", 1)
        with pytest.raises(ReadOnlyError):
            Session(db).put(a=2)

    with pytest.raises(StorageError, match="token"):
        opened(*gateways, "token wrong")


def test_a_cluster_file_that_is_none_is_named(tmp_path: Path) -> None:
    (tmp_path / "empty").touch()
    with pytest.raises(ConfigurationError, match="empty is not a cluster"):
        opened(f"cluster {tmp_path}/empty")


@pytest.mark.parametrize("folder", ["s3://bucket/blobs", "nas-1:blobs", "10.0.0.15:2027"])
def test_a_url_is_no_folder_for_blobs(databases: Databases, folder: str) -> None:
    with pytest.raises(ValueError, match="only local paths"):
        databases.storage(blob_dir=folder)


@pytest.mark.parametrize("folder", ["~/blobs", "$HOME/blobs", '"/srv/my blobs"'])
def test_a_folder_that_needs_a_shell_is_refused(databases: Databases, folder: str) -> None:
    with pytest.raises(ValueError, match="only a shell"):
        databases.storage(blob_dir=folder)


def test_a_wrapper_that_changes_records_is_refused(databases: Databases) -> None:
    with pytest.raises(Unsupported):
        HexStorage(databases.storage())


def test_a_token_file_may_have_a_byte_order_mark(databases: Databases, tmp_path: Path) -> None:
    cluster, file = databases.cluster, tmp_path / "token"
    lines = f"gateway {cluster.urls[0]}", f"token-file {file}", f"operator-token-file {file}"
    file.write_text(f"{cluster.token} \r\n", "utf-8-sig")
    with opened(*lines) as db:
        Session(db).put(a=1)

    file.write_text(cluster.token, "utf-16")
    with pytest.raises(ConfigurationError, match=f"{file} must hold one token"):
        opened(*lines)
