# Three transactions that FileStorage takes were refused

An independent tester (a model) found each.

**A long note.** FileStorage allows 64 KiB each for the user, the note and the extended info, and Plone fills the note. Winnow allows 64 KiB for their sum.
The note is cut between two characters. Extended info that does not fit is left out with a warning. Raising the cluster's limit would have changed the protocol. The test is `test_a_note_that_does_not_fit_is_cut`.

**A small blob.** The first MiB of blobs went with the transaction, and counted toward its size. If the vote is refused as too large, those blobs are uploaded ahead, and the vote is tried again.
Always uploading them would cost every small blob a commit. The test is `test_small_blobs_do_not_count_toward_the_limit`.

**The missing object of a dangling reference.** A migration leaves an empty object there, so creating it was a conflict. ZODB may create any empty object, as it could the root. The test is `test_flaws_are_listed_and_those_that_lose_data_stop_it`.
