# Holes that a copying tool had filled never came back

- **Found by** an independent tester (a model).
- **How it showed.** After a stopped store's folder was copied by a tool that fills holes, it took 201 MiB for good, where the original took 11.
- **Cause.** The cleaner punches a page once, when it dies.
- **Fix.** At a start, the cleaner compares each segment's space with what its maps name. If it takes over 1 MiB more, all that they do not name is wiped again, as after a crash.
- **Cost.** A start reads the regions' maps once more. Up to 1 MiB can stay in each segment.
- **Test.** `SpaceTest.holesThatACopyingToolHasFilledArePunchedAgain`.
