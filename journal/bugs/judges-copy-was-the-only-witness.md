# The judge's copy could be a large set's only witness

Found before the release of the judge, by an independent checker (a model) who asked why a mutant had stopped failing.

**Symptom.** With one index copy that lacks a reference, a reachable folder of 4,097 objects was deleted.

**Cause.** No one copy may both find a set dead and vouch for it, so a set names the copies that its search read. A large set is now proposed as it was marked,
and named only the copy that handed over the marks. If the judge had read another, because the first was slow for a moment, that other was the first choice as a witness.

**Fix.** Each `Piece` names the copies that the judge has read, the marks keep those names, and the set takes them over.
Two witnesses for every such set would need no new field, but would read each member once more.

**Test.** `WrongIndexStoriesTest.norCanOneThatOnlyTheJudgeRead`, and the mutant `judge_is_no_witness`.
