# `preview` missed orphans that only a reclaimed object led to

- **Found by** the simulator's new check of previews.
- **How it showed.** Complete previews counted too few orphans just after a sweep (4 seeds of 800, with part of the fix in).
- **Cause.** The preview started only from queued candidates. What a dead object refers to is queued only when its references are released.
- **Fix.** It also starts from the references that reclaimed objects still hold, those of a set that is only flagged included. See [the design](../preview-that-hides-nothing.md).
- **Test.** The oracle `Previewed`, in the seeds that the ordinary tests run.
