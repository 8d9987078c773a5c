# An archive of schema 1 kept its bodies

- **Found by** following a lead, and shown by the test.
- **Cause.** A member strips its archive's bodies up to `bodiesThrough`, which schema 1 did not save. Those pages kept their bodies for as long as the collectors stayed away.
- **Fix.** A state from before schema 4 has its whole archive looked through once, at the next cut. Asking only for schema 1 would miss a folder that a release in between has saved again.
- **Test.** `RetainedLogTest.bodiesThatTheFirstReleaseArchived…`, which failed before.
