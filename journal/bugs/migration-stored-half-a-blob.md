# A migration through ZEO stored half a blob

- **Found by** an independent tester (a model), with a work folder on a disk of 24 MiB. `--finish` exited 0, and the site served 12,886,016 of a blob's 25,165,824 bytes.
- **Cause.** ZEO's client writes a download in its network thread, only logs a failed write, and then gives the short file the blob's name. The comparison downloaded the blob again, onto the same disk, and so was cut at the same byte. Two readings are a check only if they fail independently.
- **The same mistake elsewhere.** If the first or the last step of a download failed, or the server did not send its end, ZEO raised `POSKeyError`. The migration read that as "the old database has no such file", which `--allow-missing-blobs` lets pass. A file that vanished between the download and its opening was read the same way. RelStorage's download runs in the caller's thread and raises (read, not tried).
- **Fix.** `ZeoDownloads` wraps the three steps of a download. After a failed one no other runs, so no short file gets a name, and the command stops with the disk's error. A blob counts as missing only if the server refuses before it has begun to send.
- **Options that lost.** Comparing sizes or checksums: ZEO's protocol has neither. Checking the free space first: the size is unknown, and a quota or a limit on a file's size does not show there. Listening to the log: a site's configuration can switch it off.
- **Cost.** It relies on ZEO's private `_server.client`. If that moves, opening the source fails at once.
- **Test.** `test_a_blob_that_zeo_downloads_in_part_is_neither_copied_nor_missing` fails each of the three steps.
