"""Paths as an operator gives them."""

import os
import re
from pathlib import Path

# As in the winnow command: any colon before the first slash, except in a time of day.
_ELSEWHERE = re.compile(r"[^/]*((?<!\d):|:(?!\d\d(?!\d)))")
_FOR_A_SHELL = re.compile(r"[~$\"'`\u2018-\u201f]")


def local_path(given: str | os.PathLike[str]) -> Path:
    """Refuses what would be taken for a place in the working directory, where none was meant."""
    if _FOR_A_SHELL.match(text := os.fspath(given)):
        raise ValueError(
            "only a shell expands ~ and $, or removes quotes. Write the whole path, or"
            f" ./{text} if that is its name"
        )
    if _ELSEWHERE.match(text):
        raise ValueError(
            f"{text.partition(':')[0]}: begins a URL or names another machine, and only local"
            " paths are supported. Begin the path with ./ if it is one"
        )
    return Path(text)
