from pathlib import Path

import pytest

from winnow_zodb.migrate._command import main


@pytest.mark.parametrize("option", ["", "--work=", "--blob-dir=", "--trust=", "--token-file="])
def test_a_url_is_refused_before_anything_is_written(
    option: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.chdir(tmp_path)
    source = ["Data.fs"] if option else []

    with pytest.raises(SystemExit, match="2"):
        main([*source, f"{option}s3://bucket/winnow", "--cluster=cluster.json"])

    assert "only local paths" in capsys.readouterr().err
    assert not any(tmp_path.iterdir())
