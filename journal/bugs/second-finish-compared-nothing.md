# A second `--finish` vouched for a blob that the first had left out

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** After `--finish --allow-missing-blobs`, the missing file was put back. A plain `--finish` then exited with 0, and the new site still lacked the blob.
- **Cause.** Once a migration has ended, a run only completes the last steps of a killed one. It skipped the obstacles with the comparison.
- **Fix.** Such a run says that it has compared nothing, and fails if blobs were left out and it lacks the option.
  Copying the blob then was rejected, since the site may have written that object by now.
- **Test.** `test_a_second_finish_does_not_vouch_for_a_blob_that_the_first_left_out`, which failed before the fix.
