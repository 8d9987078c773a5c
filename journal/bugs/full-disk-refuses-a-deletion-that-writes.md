# A full disk refuses a deletion that also saves a page

- **Found by** an independent tester (a model). Plone could not delete a file of 5 MB that a page of 10 KB referred to, since it saves a new version of that page in the same transaction.
- **Cause.** `Growth` lets a detach add 128 bytes, however much it detaches.
- **Still open.** The gateway does not know how much a commit detaches. The judge finds that out only after the commit. These options were weighed, and none was built.

| option | why not |
| --- | --- |
| Let any commit that drops a reference add some more | Most edits in ZODB drop one. They would use up the reserve that real deletions need |
| Add up what the dropped references lead to | A dropped link to a parent or a catalog leads to everything, and detaches nothing |
| Ask the index what the drop would cut off | This is the one to try. It needs a bounded search before a commit, and only on a full disk |

- **Test.** `RefusedLinkStoriesTest.aDeletionThatAlsoSavesASmallPageIsTaken` is expected to fail.
