# A complete preview left out what hung from an object that was reclaimed while it ran

- **Found by** the simulator: seed 19586 of `43ba6fa4`. The second case was found by reading, and the third by its story.
- **How it showed.** The preview counted 8 of 11 orphans. The top of the other three was reclaimed between the reading of the queue and of its row. A preview during a pause cannot be hit.

| case | fix |
| --- | --- |
| The next round asked for unreleased references, and a copy answered that did not have the Execute yet | It asks at the newest position at which any row was read |
| The top went during the last round, so nothing looked again | Meeting a reclaimed object calls for another round |
| What it held was released and not yet due. That waits under its last use, and later rounds read only newer entries | Such a round reads the whole queue again |

- **A wrong guess.** Referents of dead rows call for no round, since most are dead members of the same set and would use up the rounds on a busy cluster. When one gap of the story still failed, we blamed that excuse, and narrowed it to those that are dead when the round begins. The gap was the third case.
- **What remains, by reading.** A referent that is reclaimed within that one round trip, in the last round, is excused too. A reclaimed row does not say when it went.
- **What it costs.** One more read of the unreleased referents, and more rounds and readings of the queue while sweeps run. Not timed.
- **Tests.** `MovingPreviewStoriesTest.whatHangsFromAnObjectThatIsReclaimedMeanwhileIsCounted`, which failed in two of its six gaps. The first case has no story, and the seed takes another course on later code.
