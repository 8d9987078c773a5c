# A repeated undo said that it had left out objects which it had restored

- **Found by** an independent tester (a model), in a record of calls. An undo's first answer was lost, and its repeat came 35 s after the commit. One id was under both `written` and `reclaimed`, which `winnow undo` reports as "NOT RESTORED".
- **Cause.** Each attempt lists those of the undone commit's objects that are reclaimed now. That object was restored, and reclaimed afterwards.
- **Fix.** What the undo wrote is taken out of that list.
- **A second case.** Once the feed had passed the undo, while a pause or a question still kept the undone commit, a repeat listed all of that commit's objects that had gone. Such a repeat names nothing, and says that it is `incomplete`. `WayBackStoriesTest.aRepeatThatTheFeedHasPassedCallsNothingRestoredLeftOut` shows it.
- **Test.** `UndoStoriesTest.aRepeatDoesNotSayThatWhatItRestoredWasLeftOut`.
