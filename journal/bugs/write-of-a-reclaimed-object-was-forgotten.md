# An undated write of a reclaimed object is forgotten (open)

- **Found by** an independent tester (a model), on real processes.
- **How it shows.** A first attempt with no date, which writes only reclaimed objects at versions over 10 minutes old, is `forgotten` and not `RECLAIMED`. A client of 0.3.0 repeats it until its timeout.
- **Cause.** [Only a version](late-repeat-was-taken-for-new.md#requests-without-a-date) can show such a request to be new, and a reclaimed object has none, in any snapshot.
- **Why it stays.** The same request may have committed long ago, before its objects were detached and reclaimed. The database is then just the same, so "nothing was stored" would be a guess. The answer is vague, but true.
- **Wrong guess.** We thought that reading an old snapshot had fixed it. That story passed only because its write named the last forgotten commit, which dated it. Real processes still showed the bug.
- **Tests.** `aNewUndatedWriteOfAReclaimedObjectIsToldSo` is expected to fail. The test before it shows that a date, or one other write, gives `RECLAIMED`.

| option | why not |
| --- | --- |
| Say `RECLAIMED`, since nothing of the request can remain | It denies a commit that was made, and on which a partner may have acted |
| Keep each reclaimed object's last version | Reclaimed ids are kept as runs, and this would cost a row for each, for ever |
| Never forget an undated commit | That is every commit of a program of 0.3.0 |
