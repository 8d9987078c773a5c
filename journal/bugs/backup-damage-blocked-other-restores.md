# A backup's damaged file blocked restores that did not need it

**Found by** an independent tester (a model).

**How it showed.** With a log file of a middle stretch missing, `restore-subtree` failed for every object that had been reclaimed before that stretch.
With one flipped bit in the newest base, `restore` refused the newest state, although the base before it and the log lead to the same TID.

**Cause.** `LastStateWith` read every stretch from the newest back, and gave up at the first bad file. An earlier base was taken only if the catalog already marked the newer one.

**Fix.** `BackedUpState.fromASoundBase` runs a failed reading again from each earlier base of the same history, and names the files that it did without. `restore`, `restore-subtree`
and the search all use it. The search passes over a damaged stretch only if a sound log or scan of the same history shows that the object went before it. Otherwise it refuses, and names `--at`.

**Other options.** Skipping every damaged stretch would silently bring back stale versions of an object that was edited there. A later base is no stand-in, since it lacks orphans.
`restore --check` could mark the catalog, but that has one writer, and a check must work on a read-only copy.

**Cost.** Each bad base costs one more reading. `restore --check` exits with 0 when it could do without the file, as for a damaged catalog.

**Tests.** `BackedUpStateTest`: `whatWentBeforeADamagedStretchIsFoundWithoutIt` and the five after it.
