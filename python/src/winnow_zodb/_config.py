"""The <winnow> section of a ZODB or Zope configuration, which component.xml describes."""

import json
from pathlib import Path

from ZConfig import ConfigurationError
from ZODB.config import BaseConfig

from winnow_zodb._storage import WinnowStorage

_SETTINGS = "name read_only cache_size blob_dir blob_cache_size timeout lease trust"


class Section(BaseConfig):
    def open(self, database_name: str = "unnamed", databases: object = None) -> WinnowStorage:
        section = self.config
        cluster = json.loads(Path(section.cluster).read_text()) if section.cluster else {}
        gateways = section.gateways or cluster.get("gateways")
        token = section.token or cluster.get("applicationToken") or cluster.get("token")
        if section.token_file:
            token = Path(section.token_file).read_text().strip()
        if not (gateways and token):
            raise ConfigurationError(
                "<winnow> needs 'cluster', or else 'gateway' with 'token' or 'token-file'"
            )
        settings = {key: getattr(section, key) for key in _SETTINGS.split()}
        given = {key: value for key, value in settings.items() if value is not None}
        return WinnowStorage(gateways, token, **given)
