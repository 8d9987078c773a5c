# Uploads kept a preview from being complete

- **Found by** an independent tester (a model): 5 of 20 previews were incomplete while 16 clients each saved an unlinked manifest again and again. It came with [the fix for moves](preview-miscounted-moves.md).
- **Cause.** A round that counts an object which has just been written is followed by another, in case that object lost a referent. Each round met new uploads, so all six were used up.
- **Fix.** From the third round on, a preview takes only candidates that have lost a reference. What moves behind a walk has; a new unlinked object has not, and was no orphan when the preview began.
- **Rejected, by reasoning.** Taking only candidates whose former parent has been counted: that parent may be counted later in the same round. Ignoring writes to young objects: a row does not say when it was created.
- **Test.** `MovingPreviewStoriesTest.uploadsThatAreSavedAgainAndAgainLeaveThePreviewComplete`, which failed before.
