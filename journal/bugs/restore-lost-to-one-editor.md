# `winnow-zodb restore` failed again and again beside one editor

- **Found by** an independent tester (a model), on a Plone site with one editor in another folder.
- **How it showed.** Five of five commands ended in a raw `ConflictError` in a catalog's BTree, with no advice. Nothing wrong was stored.
- **Cause.** There were five tries, and each searched every commit since the deletion after it had taken its snapshot. With 3,000 later commits a try took about 27 s, and nearly any save in that time conflicted.
- **Fix.** The search reads each commit once. A later try looks only at the new ones, for a newer deletion of the same item or path, and for other deleted items that may share its objects. There are 30 tries, and the last refusal says what to do.

| the tester's site, once each on a crowded machine | now |
| --- | --- |
| 20 pages, and a new page every 2 s | restored in 14 s |
| 20 pages, 3,000 later commits, and a new page every 10 s | restored in 12 s |
| 60 pages, and an edit every 2 s | restored in 135 s |

- **Tests.** `test_a_restore_outlasts_many_edits_and_searches_once` and `test_a_restore_that_editors_defeat_says_what_to_do` failed first.

## Still open

A try still needs luck if indexing the folder takes longer than the time between two saves, as the last row shows. A large folder on a busy site can lose all 30.

| option, by reading | what stands in the way |
| --- | --- |
| Keep the failed try's locks for the next | Kept locks serve a request only if it names the same objects, and each try has new buckets. It would queue behind the editor whom it had held up. The ledger would have to hand locks over, and editors would wait for a whole try |
| Index in several transactions | A crash would leave a folder that the catalog knows only in part |

`test_a_restore_succeeds_though_an_editor_saves_during_every_try` is expected to fail.
