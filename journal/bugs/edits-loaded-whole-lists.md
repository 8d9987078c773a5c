# Adding a document to one of several wide folders loaded the whole list

- **Found by** an independent tester (a model).
- **How it showed.** With six folders of 900,000 references, adding new documents was far slower than in narrow folders, and other commits waited too. The manual says that an edit's cost does not grow with its list.
- **Cause.** A store tried and applied every edit on the whole list, and only two such lists fitted in its cache.
- **Fix.** No list can have an object that the same transaction creates, so the gateway does not ask about those (`NewObjects`). A store applies an edit that drops nothing from a `ListShape`, which is the list's width and the count of its edits. No message or row changed.

| option | verdict |
| --- | --- |
| A larger cache, or one of only the filters | It would just move the limit |
| A field that marks new ids in the trial | It could not be used during an upgrade |

- **Result.** In one run on crowded cores, the tester's load made 539 edits a second in narrow folders and 743 in wide ones.
- **Limits.** A list is still written whole after 2,048 changes. [Other edits still load it](steps-that-are-still-undercharged.md). If an old import left a dangling reference, creating that object and adding it to the same list would add it twice.
- **Test.** `UnboundedCostStoriesTest.addingANewObjectToAWideListLoadsNoList` failed before.
