# Later commits made `winnow-zodb` crash, or miss a deletion

**Found by** independent testers (models).

| how it showed | cause | fix |
| --- | --- | --- |
| After a commit that added an item and rewrote a blob, `trash` and `restore` died with `UnpicklingError` | The filter loaded every dropped reference, and a blob's first one is its content | It takes the references from the record |
| A renaming that shared its transaction with an addition left earlier deletions under a path that they never had | A renaming was known only by an unchanged count | A commit is also compared if it wrote an existing item and its folder's count |
| An editor's save during a restore ended in `KeyError` | The second try used the first one's request, in which the catalog had cached record ids | Each try gets a new request, as in Zope's publisher |
| With Plone installed, restoring an item at the top of Zope ended in `AttributeError`. It showed when the testers' scripts for plain Zope were run in Plone's environment | The past's application object has no acquisition wrapper | `aq_chain` is called as a function. No test has Plone |

Comparing the folders at every commit that wrote a count would need no filter. But each addition to a folder of 100,000 items would then read the whole folder.

**Tests.** `test_a_later_write_to_a_blob_or_a_renaming_hides_no_deletion` and `test_a_restore_says_what_came_of_it_despite_an_editor`.

**Left.** A renaming that writes no id into the item, in the same transaction as an addition to the same small folder, is still missed. Zope's own renaming always writes it.
