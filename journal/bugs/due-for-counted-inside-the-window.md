# "Due for" counted up inside the window

- **Found by** an independent tester (a model).
- **How it showed.** `status` and the page showed a set as due for seconds, beside "goes in 9 min".
- **Cause.** The gate refreshes the start of that age only now and then while the set waits.
- **Fix.** The age is 0 until the set is due.
- **Test.** `PreviewStoriesTest.aSetInsideItsWindowHasNotBeenDueForAnyTime`.
