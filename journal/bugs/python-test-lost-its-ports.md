# A Python test lost its ports while its cluster was down

**Found by** a run of the whole suite. In `test_recovery.py`, `up` failed with "Address already in use" after a `down`.

**Cause.** The Python tests started their clusters with `--port=0`. That reservation ends when `up` exits, so any other test could take the ports of a stopped cluster. We did not see which one had.

**Fix.** The test's own process holds a block of ports for as long as its cluster lives, apart from the Java tests' blocks. The race has no test of its own.
