# A build that ended before it wrote kept the next one waiting

- **Found by** seed 14404.
- **How it showed.** A partial build found at its start that it had to build everything. The next attempt on that collector never ended, unless a deputy could take it over, and nothing was reclaimed.
- **Cause.** Each build waits until the last one's scratch table is deleted. Only the step that writes the copies closed that table.
- **Fix.** Every attempt closes it, however it ends.
- **Test.** `PartialBuildStoriesTest.allIsBuiltIfASecondOrderComesJustAheadOfTheMarker`.
