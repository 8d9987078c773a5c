"""`winnow-zodb`: lists what was deleted in a Zope site, and brings it back. Start at `_command`."""


class TrashError(Exception):
    """Its text tells the admin what to do."""
