# The preview hid the row that held nearly all the bytes

**Found by** an independent tester (a model). One deleted file of 20 MiB was not on the first page once 30 other commits had each detached three tiny objects.

**Cause.** The trash had one order, by objects.

**Fix.** It sorts by bytes, objects or time, and the command begins with bytes. See [the journal](../named-tokens.md#searching-the-trash).

**Tests.** `TrashOrderStoriesTest` and `AuthorPageTest`.
