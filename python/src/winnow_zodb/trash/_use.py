"""Tells the parts of a deleted item from the objects that it shares with the rest of the site.

That the root reaches an object does not settle it, since Plone often keeps a stray reference to a
deleted item. So this walks up through the index's referrers, and never through the item itself.
"""

import collections
import time
from collections.abc import Container, Iterator

import winnow
from winnow_zodb._bodies import keeper_of
from winnow_zodb.trash import TrashError

_REFERRERS_A_PAGE = 1000
_POLL_SECONDS = 0.05


class SiteUse:
    def __init__(self, client: winnow.Client, live: Container[int], tops: Container[int]) -> None:
        """`live` has the root, and any other objects that count as the site's."""
        self._client = client
        self._live = live
        self._tops = tops
        self._since = client.read([]).tid
        # A migration's keeper reaches every migrated object, and uses none.
        keeper = keeper_of(client, client.get(winnow.ROOT))
        self._known: dict[int, bool] = {keeper.id: False} if keeper else {}

    def includes(self, start: int) -> bool:
        """Whether a path from the root leads to the object, and passes none of the tops."""
        below, unread = {start: start}, collections.deque([start])
        while unread:
            id = unread.popleft()
            if id in self._tops or self._known.get(id) is False:
                continue
            for parent in referrers(self._client, id, self._since):
                if parent in self._live or self._known.get(parent):
                    while not self._known.get(id):
                        self._known[id], id = True, below[id]
                    return True
                if parent not in below:
                    below[parent] = id
                    unread.append(parent)
        self._known.update(dict.fromkeys(below, False))
        return False


def referrers(client: winnow.Client, id: int, since: int) -> Iterator[int]:
    """With every reference that was made through that TID."""
    after = None
    while True:
        try:
            page = client.referrers(id, after=after, limit=_REFERRERS_A_PAGE)
        except winnow.UnavailableError as error:
            raise TrashError(
                "nothing was restored, since only the index tells what refers to an object."
                f" Pause reclaiming, and try again when the collectors answer: {error}"
            ) from error
        if page.analysed_tid < since:
            time.sleep(_POLL_SECONDS)
            continue
        yield from page.referrers
        if len(page.referrers) < _REFERRERS_A_PAGE:
            return
        after = page.referrers[-1]
