# `restore-subtree` built a wide list anew for each of its edits

- **Found by** reading.
- **How it showed.** Reading a backup's history took the number of edits times the width of the list.
- **Cause.** `readHistory` handed over whole versions.
- **Fix.** It hands over a `Revision`, which for an edit has only the references that were added and dropped. That is all that its readers need.
- **Test.** `BackedUpStateTest.theHistoryGivesAWideListOnceHoweverOftenItWasEdited` counts the references that are handed over. It uses the new type, so it was not run on the old code. Nothing was timed.
