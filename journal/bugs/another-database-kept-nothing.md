# What only another ZODB database referred to was reclaimed

- **Found by** an independent tester (a model), who read the code. We then showed it: with ZODB's defaults, a document that was moved into a mounted database raised `POSKeyError` one window later.
- **Cause.** The record stays in Winnow, and the reference is stored where Winnow cannot see it. ZODB allows that by default, and only a line in the manual said to forbid it.
- **Fix.** No connection opens while a multi-database has both Winnow's storage and another database that may store such references. `allow-outside-references` accepts the loss. Two of Winnow's need no setting, since each refuses to store such a reference.

| option | why not |
| --- | --- |
| Check in the storage's constructor, or in `registerDB` | ZODB tells this kind of storage nothing of its database, and Zope adds the others later. So `DB.open` is wrapped, which adding a database also calls |
| Turn the other database's `xrefs` off ourselves | It would change another database's behaviour without a word, and the operator would not learn that older references are at risk from `--release` |
| Keep what the other database refers to | Winnow would have to follow that database's commits and packs |

**Cost.** A site with a second database, such as a temporary one for sessions, needs one more line before it starts. A program that opens the other database without Winnow's, and makes references by hand, is not seen.

An independent tester (a model) found that a second Winnow database, once closed, was taken for another kind, so that the first refused to open. Closed databases no longer count.

**Tests.** `test_neighbours.py`. Its refusals failed before the fix, and its last case is the loss.
