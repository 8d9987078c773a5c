# Tests could skip in silence in CI

- **Found by** a model's reading of the tests.
- **How it showed.** `FileSystemsTest` (no loop device), two tests of `ReleaseTest` (no namespaces, or no `ip`) and `OlderReleasesTest` (no git history) were skipped, and the build passed. `.ci/run` did not install `ip`, so on a new machine the tests of separate nodes with TLS did not run.
- **Fix.** With `CI` set, each fails instead. `.ci/run` installs `iproute2` and `curl`, and completes a shallow clone.
- **ZODB's tests.** Thirteen were skipped, each with a reason that nothing checked. Run without the skips, eleven failed for just that reason, and are expected to fail with that exception. One passes without testing anything, and ZODB itself leaves out the last as too long.
- **Left.** `ScaleTest` and the hunt of mutants are run on request, as `docs/development.md` says.
