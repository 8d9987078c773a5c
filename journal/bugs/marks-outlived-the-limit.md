# A search's marks outlived the sweep limit under which they were made

- **Found by** seed 136894, at `561bc5c0`. By its code, 0.5.0 has the fault too.
- **How it showed.** The limit was lowered to 2, and a commit with 3 orphans was asked about. 0.4 s later one of them was reclaimed unasked, in the set of an older orphan that referred to it.
- **Cause.** That set had been found by a spread search under the old limit, and the gate [refused to close it](lowered-limit-missed-early-sets.md). The workers kept their marks for the next attempt, as they do after any failure.
  That attempt took them over without reading a row, and closed the same set in the name of the new limit. The gate's other guard, the question's tops, comes about a second after the question.
- **Fix.** Marks are taken over only under the setting of the limit under which they were made. Nothing else can make an orphan begin to wait: an approval stands, a recount only lowers, and a new index has no marks of searches.
- **The same mistake elsewhere.** Everything else that one attempt hands to the next was read. A group that is taken whole looks at the present terms again, an overtaking set names the terms under which it was found, and a repair only takes members out.
- **Not chosen.** Closing the set in the name of the marks' own limit is as safe, but the gate would refuse it for as long as each attempt renewed them. Keeping the marks when the limit rises would save little: the orphans that made the operator raise it were never searched.
- **Cost.** A spread search that is interrupted, and then overtaken by any setting of the limit, begins again.
- **Wrong guesses.** I first suspected the oracle, since the waiting object was a top that hung from an older orphan, and then `Confirm`, which passes anchors on its way up. Three stories passed without the fix. In each, the part that did not wait was so small that the next attempt never came as far as spreading.
- **Test.** `SpreadSweepStoriesTest.marksFromBeforeTheLimitWasLoweredAreNotTakenOver`, in which 520 objects went unasked under a limit of 100. The seed passes too.
