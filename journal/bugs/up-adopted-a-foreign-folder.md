# `up` adopted another user's folder and secret

- **Found by** an independent tester (a model). The README named `/tmp/winnow`, which any user can make first. `up` then ran with the planted secret, and would have run the `wrapper` of a planted `layout.json`.
- **Cause.** Files were made private when they were created, and never looked at when they were found.
- **Fix.** `TrustedPaths` walks a path as the kernel does, and checks the owner and mode of each folder and link. Every reader of a secret, a layout, a cluster file, settings or an authority calls it, and so do the writers of node folders, logs, backups and pipes.
  `up` and `down` also pass over another user's process that has a node's command line. The manual keeps the token out of `curl`'s arguments.
- **Options.**
  - Checking only the last name leaves the swap of a folder above it.
  - Taking the folder over with `chmod` would keep whatever was planted in it.
  - Refusing all group write would refuse every folder made under a umask of 002, and containers' volumes.
  - The inputs of `import`, `restore` and `salvage` are not checked. They run nothing, and in a rescue they are often on a read-only disk with another machine's user ids.
- **Not covered.** Access control lists. A secret that others can only read. A stopped local cluster's port, which another user can take, and so hear the token of the next command.
- **Test.** `ForeignFilesTest`.
