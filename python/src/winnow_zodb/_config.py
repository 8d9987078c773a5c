"""The <winnow> section of a ZODB or Zope configuration, which component.xml describes."""

import json
from pathlib import Path
from typing import Any

from ZConfig import ConfigurationError
from ZODB.config import BaseConfig

from winnow_zodb._storage import WinnowStorage
from winnow_zodb._token_files import token_in

_SETTINGS = """name read_only cache_size blob_dir blob_cache_size timeout lease trust
    allow_outside_references"""


class Section(BaseConfig):
    def open(self, database_name: str = "unnamed", databases: object = None) -> WinnowStorage:
        section = self.config
        gateways = section.gateways or self._cluster().get("gateways")
        if not (gateways and self._token()):
            raise ConfigurationError(
                "<winnow> needs 'cluster', or else 'gateway' with 'token' or 'token-file'"
            )
        settings = {key: getattr(section, key) for key in _SETTINGS.split()}
        given = {key: value for key, value in settings.items() if value is not None}
        if self._operator_token():
            given["operator_token"] = self._operator_token
        return WinnowStorage(gateways, self._token, **given)

    def _token(self) -> str:
        """Read again while the storage runs, so that it follows a rotation."""
        if self.config.token_file:
            return token_in(Path(self.config.token_file))
        cluster = self._cluster()
        return str(self.config.token or cluster.get("applicationToken") or cluster.get("token", ""))

    def _operator_token(self) -> str:
        if self.config.operator_token_file:
            return token_in(Path(self.config.operator_token_file))
        return str(self._cluster().get("token", ""))

    def _cluster(self) -> Any:
        try:
            return json.loads(Path(self.config.cluster).read_bytes()) if self.config.cluster else {}
        except ValueError as error:
            raise ConfigurationError(f"{self.config.cluster} is not a cluster.json") from error
