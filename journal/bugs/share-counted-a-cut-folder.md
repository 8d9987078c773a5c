# A limit that is a share counted a folder that was cut

- **Found by** an independent tester (a model), in a record of requests.
- **How it showed.** An archive of 10,000 objects was cut, a site of 2,000 was deleted, and the archive was pasted. The site was 80% of what was reachable, and went unasked under a limit of 25%.
- **Cause.** The judge pins a folder whose paste it can see, and never counts it. Each commit in between took it for reachable. The oracle did the same.
- **Fix.** `Moves` refuses a new pin across a commit that could pass the limit, or that orphans 1,000 objects or more. The batch is then judged again with no pins.
  An earlier verdict's pin cannot be taken back, so such a commit under it gets 0 for the reachable objects. That means "not known", and the limit takes it for the worst.

| option | built | result |
| --- | --- | --- |
| No pin across any commit that orphans something | no | Exact. But under load that is nearly every move, and each would be walked twice |
| Count the pinned folder when a commit needs it | no | A third kind of large walk, as slow as the one that the pin saves |
| "Not known" for every commit under a pin | no | A share that is set later would ask about each small deletion that fell inside a move |

- **What it costs.** Under a share, a folder that is cut and pasted in two commits is walked twice, unless it is large and nothing is orphaned in between. Under any limit, the same holds around a detach of 1,000 objects.
  A batch with a pin makes one more call to the ledger. None of this was timed.
- **Tests.** In `LastingQuestionStoriesTest`: `aShareDoesNotCountAFolderThatIsCut` and `norDoesAShareThatIsSetAfterALargeDetach`, which both failed before. The oracle compares each share with the true number.
- **Open.** A commit of under 1,000 orphans inside a move still has the larger number, if the share is set only after it was judged. `norDoesOneThatIsSetAfterASmallDetach` is expected to fail.
