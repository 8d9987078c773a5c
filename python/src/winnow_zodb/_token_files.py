"""Reads a token from a file, as an editor or a shell may have saved it."""

from pathlib import Path

from ZConfig import ConfigurationError

from winnow._token import is_token


def token_in(file: Path) -> str:
    token = file.read_text("utf-8-sig", errors="replace").strip()
    if not is_token(token):
        raise ConfigurationError(f"{file} must hold one token and nothing else, in ASCII or UTF-8")
    return token
