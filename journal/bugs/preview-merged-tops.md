# `preview` showed two tops as one

- **Found by** an independent tester (a model).
- **How it showed.** Where the sweep limit could bind, two folders of one commit were one row. After its relink the list was empty, and the other folder was reclaimed.
- **Cause.** The count for the limit closed both as one set, whose handover named only its own job's candidate.
- **Fix.** The preview finds a set's tops from the candidates that lie in it, and no longer trusts the handover. See [the design](../preview-that-hides-nothing.md).
- **Test.** `PreviewStoriesTest.eachTopOfALargeDetachStaysListedOnceItsSetIsClosed`, with the limit of 10,000.
