# `preview` showed nothing for a large detach with several tops

- **Found by** an independent tester (a model).
- **How it showed.** A tenth into the window, an emptied folder of 5,002 objects left the list, which still said `complete`. `grace 1s` then needed no `--yes`, and all went 41 s early.
- **Cause.** The index took the members of every closed set out of the walk, and the gateway listed only sets with one top.
- **Fix.** No candidate is taken out of the walk. See [the design](../preview-that-hides-nothing.md).
- **Test.** `PreviewStoriesTest.eachTopOfALargeDetachStaysListedOnceItsSetIsClosed`, and the oracle `Previewed` in every seed.
