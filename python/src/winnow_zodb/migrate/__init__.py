"""The command `winnow-zodb-migrate`, which moves a running ZODB database into a new cluster."""


class MigrationError(Exception):
    """The migration cannot go on. The message says what to do."""
