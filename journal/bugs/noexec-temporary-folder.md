# A temporary folder mounted `noexec` stopped nodes with no word of why

- **Found by** an independent tester (a model), on 0.1.0.
- **How it showed.** `UnsatisfiedLinkError: … failed to map segment from shared object`, from every node with a table and from `salvage`.
- **Cause.** RocksDB and Zstandard unpack their native code there.
- **Fix.** Nodes and commands name the folder, the likely cause, and the one setting that moves it for both. They still cannot run from such a folder.
- **Options.** Unpacking into the node's folder would break those whose data volume is `noexec`, and `salvage` writes nothing there. Unpacking beside the jars at build time ties the archive to one processor.
- **Test.** `ReleaseTest.aTemporaryFolderThatCannotRunProgramsIsNamedWithItsCure`, on a real `noexec` mount.
