"""Paths as an operator gives them."""

import os
import re
from pathlib import Path

# As in the winnow command: s3://bucket, host:/folder, user@host:folder or remote:folder.
_ELSEWHERE = re.compile(r"[^/:]+:/|[^/:]+@[^/:]+:|[A-Za-z][A-Za-z0-9]{0,9}:")


def local_path(given: str | os.PathLike[str]) -> Path:
    """Refuses a URL, which would be taken for a folder in the working directory."""
    if _ELSEWHERE.match(text := os.fspath(given)):
        raise ValueError(
            f"{text.partition(':')[0]}: begins a URL or names another machine, and only local"
            " paths are supported. Begin the path with ./ if it is one"
        )
    return Path(text)
