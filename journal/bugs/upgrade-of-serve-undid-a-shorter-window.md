# An upgrade of `serve` undid a shorter window

**Found by** an independent tester (a model), in the fix for [an ignored `--grace`](serve-ignored-a-longer-window.md).

**How it showed.** A site of 0.5.0 ran with `--grace 3d`, and its operator set one hour. The first start of the new program, with the same options, set three days again without a word.

**Cause.** A ledger takes each value of its setting `grace` once. Release 0.5.0 gave the option as `first-grace`, which the ledger does not note, so the same value counted as new.

**Fix.** The folder's layout has the window that the database began with. `serve` gives that value as `first-grace`, as 0.5.0 did, and only another as `grace`.

**Option that lost.** A printed line and a step for the upgrade would still have put off erasure by three days.

**Cost.** While the option has its first value and the window is shorter, only `serve`'s output says so, and not the status.

**Test.** `OneProcessTest.theWindowThatASiteBeganWithIsNotNewToIt`.
