# A sift joined unrelated detaches, which then waited for an approval that they did not need

- **Found by** an independent tester (a model), in the change that added sifts.
- **How it showed.** Three commits each detached a tangle of 1,500 under a limit of 2,000. All three referred to one live template. Half of the objects stayed behind two questions, one of which named a commit that had detached nothing.
- **Cause.** The sift went down into the template, and up from it into every dead set that refers to it. All that was not anchored stayed in doubt, and then became one set.
- **Fix.** While the sweep limit is counting, only what the ascent began from stays in doubt. What is dead is still decided by a flood upward that meets no anchor.
- **Tried first.** Doing so always. `SlowShapesTest.theNewerPartOfARandomHistory` then missed its bound for one seed, since a history's branches go together only by that wider ascent.
- **Cost.** So a git-like history is slower where the limit can bind. That has not been run on real processes.
- **Test.** `SweepLimitStoriesTest.tanglesThatShareOnlyALiveObjectCountApart`.
