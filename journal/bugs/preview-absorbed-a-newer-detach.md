# `preview` hid an accident in the row of an older orphan that linked to it

- **Found by** an independent tester (a model).
- **How it showed.** A deleted note linked to a folder that was dropped later. One row named the note, with 502 objects. The folder and its shelf appeared nowhere.
- **Cause.** Tops were counted in the order of ids, and a count walked down through other tops.
- **Fix.** The newest detach is counted first, and a count stops at other tops. See [the design](../preview-that-hides-nothing.md).
- **Test.** `ExplainTest.anOlderOrphanThatLinksToANewerDetachDoesNotAbsorbIt`, `eachTopOfOneCommitHasItsRowThoughOneLinksToTheOther`.
