# One save kept a large detach out of the status

- **Found by** an independent tester (a model).
- **How it showed.** A tree's top was saved a second after its detach. It was first listed under a second before it was reclaimed.
- **Cause.** The probe stopped at the used top, and nothing looked again until the detach fell due. A later save ended the listed set for good, and a save of a folder below the top hid all below that.
- **Fix.** The probe looks again a tenth of a window after the use, with the use as its horizon. A set whose tops were used is searched again in the same way.
- **Not chosen.** A `Suspect` from the probe would add log records for every busy object that has been moved.
- **Cost.** An object that is in steady use and has no support is probed ten times in a window.
- **Tests.** In `EarlySweepStoriesTest`: `itIsListedATenthOfAWindowAfterItsTopWasSaved`, `itIsListedAgainAfterALaterSaveOfItsTop`, `itIsListedThoughAFolderBelowItsTopWasSaved`.
