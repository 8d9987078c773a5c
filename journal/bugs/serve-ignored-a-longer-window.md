# `serve --grace` was ignored on an existing folder

**Found by** an independent tester (a model).

**How it showed.** A folder that was first served with a short window kept it under `--grace 3d`, without a word. A deleted document went after the old window.

**Cause.** The option only went into the layout of a new folder.

**Fix.** `serve` gives it to its ledger as the setting `grace`, which `node` already had. The leader takes a new, longer value before its first tick. If the window then differs, `serve` prints a line and the status has a blocker. Refusing to start, as `up` does, lost: the shipped unit always passes the option, so `winnow grace` would have stopped the service at its next restart.

**Test.** `test_serve.py`, whose second start asks for three days.
