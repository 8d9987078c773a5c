# Expired bodies stayed while the floor stood, and the lag was 0

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** After the window was lengthened to a day, or under a hold, 13 of 71 versions that had already expired were still in the files 660 s later. The erasure lag was 0.
- **Cause.** Old versions are queued in groups, and a group counted as due when the floor had passed its *last* member. A special case broke up the group in which the floor stood, but for only one of the two queues, and only in one of the ways in which a floor can stand.
- **Fix.** A group is due from its *first* member, and gives up the members that are due. The special case and its timer are gone. The lag uses the same fact, so it cannot hide what waits.
- **Option.** Adding the special case to the other queue would have left the lag too low for ten seconds, and been the third fix of this kind.
- **Cost.** A queue writes the rest of its oldest group again, up to five times a second, in memory until the next save. The rows' form is unchanged.
- **Test.** `ErasureTest.anExpiredVersionGoesThoughTheWindowStopsBeforeTheNext`, for both queues. Both failed before.
