# A backup to a URL went into a local folder

- **Found by** an independent tester (a model). `backup --to s3://bucket/winnow` made a folder named `s3:`, exited with 0, and the status vouched for that backup.
- **Cause.** To Java and to Python, a URL is a relative path.
- **Fix.** Every path of the `winnow` command and of a node's settings goes through `GivenPaths`, which now refuses it while the options are parsed. So do `winnow-zodb-migrate` and the storage's `blob-dir`. The forms of scp, rclone and restic are refused too, such as `host:/folder` and `s3:bucket`.
- **The first fix was too narrow**, as another independent tester (a model) found. It listed forms, and `nas-1:backups` was still written locally. Now any colon before the first slash is refused, except in a time of day. Python also made a folder named `~` for `blob-dir ~/blobs`, and now refuses what only a shell would expand, as the `winnow` command does.
- **Not chosen.** Refusing every colon would refuse a file named after a time of day. A list of known schemes would miss the next one. `file://` is refused like any other, since no command ever understood it.
- **Tests.** `PathOptionsTest`, `test_options.py` and `test_a_url_is_no_folder_for_blobs`.
