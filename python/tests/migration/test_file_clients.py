"""A site that has a Data.fs open is noticed, under whichever name."""

import contextlib
from pathlib import Path

import pytest
from ZODB.FileStorage import FileStorage

from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._sources import FileSource


@pytest.mark.parametrize(("opened", "named"), [("link.fs", "Data.fs"), ("Data.fs", "link.fs")])
def test_a_site_behind_a_symbolic_link_is_noticed(tmp_path: Path, opened: str, named: str) -> None:
    FileStorage(str(tmp_path / "Data.fs")).close()
    (tmp_path / "link.fs").symlink_to("Data.fs")
    source = FileSource(tmp_path / named, None)

    with contextlib.closing(FileStorage(str(tmp_path / opened))):
        assert source.is_open_elsewhere()
    with (tmp_path / "Data.fs").open("rb"):
        assert not source.is_open_elsewhere()


def test_another_users_file_without_a_lock_is_not_called_closed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    FileStorage(str(file := tmp_path / "Data.fs")).close()
    (tmp_path / "Data.fs.lock").unlink()
    monkeypatch.setattr("os.geteuid", lambda: file.stat().st_uid + 1)

    with pytest.raises(MigrationError, match="not known"):
        FileSource(file, None).is_open_elsewhere()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="finish-missed-a-site-behind-a-link.md"
)
def test_a_site_behind_a_link_is_noticed_though_its_process_is_hidden(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    FileStorage(str(file := tmp_path / "Data.fs")).close()
    (tmp_path / "link.fs").symlink_to("Data.fs")
    (tmp_path / "proc/self/fd").mkdir(parents=True)
    monkeypatch.setattr("winnow_zodb.migrate._file_clients._PROCESSES", tmp_path / "proc")

    with contextlib.closing(FileStorage(str(tmp_path / "link.fs"))):
        assert FileSource(file, None).is_open_elsewhere()
