# The story of a rewrite during an evacuation depended on luck

- **Found by** the ordinary tests, after a change elsewhere had shifted the seeded timing.
- **How it showed.** Its last assertion, that more than one slice was moved, failed at exactly one slice.
- **Cause.** The story was wrong, not the store. It rewrote every survivor within 2 s, and the save after a slice can take as long, so nothing was left to move.
- **Fix.** One survivor in each slice is left alone, and the commits are spread over 10 s. The assertion is the same. Leaving one alone was not enough by itself: the story passed, but no longer caught its mutant.
- **Its sibling,** `oneThatIsRewrittenWhileItIsReadKeepsItsNewVersion`, failed likewise after another shift. It asserted before the evacuation had ended: leaving a survivor alone did not help, and waiting did. It now waits for that, and then settles.
- **Test.** `ChurnStoriesTest.thoseRewrittenDuringAnyOfSeveralReadsKeepTheirNewVersions`, and the mutant `evacuate_only_the_newest`.
