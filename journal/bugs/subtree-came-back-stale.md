# `restore-subtree` took a stale state, or none

**Found by** an independent tester (a model).

**How it showed.** A draft that was reclaimed during a later base came back as it was when that base began. If it went near the base's end, it was missing from
states that had it, also in `restore --at`.

**Cause.** A scan lists the ids that were reclaimed by its end. That list was taken to speak for the scan's start, and for every TID that the base can restore.

**Fix.** `LastStateWith` goes through the covered states, newest first, and takes the first whose own sources do not list the id. For a TID from before
a base's end, `Catalog.sourcesOf` takes an earlier base if one leads there.

**Cost.** Such a restore reads one more stretch's log.

**Test.** `BackedUpStateTest`.
