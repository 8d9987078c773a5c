# With no free byte, `up` started nothing

- **Found by** an independent tester (a model).
- **How it showed.** A local cluster's disk was filled by another file. `winnow up` failed with `No space left on device`, while every node's ballast was untouched.
- **Cause.** `up` writes `layout.json` before it starts a node, and only a node's own process gave up ballast.
- **Fix.** `up` first makes room from the ballast of each node that it is about to start. Only what the disk lacks is given up.
- **Not chosen.** Skipping the write of an unchanged layout. `cluster.json` and the nodes' output need space too.
- **Cost.** None that we know of.
- **Test.** `FileSystemsTest.aClusterWhoseWholeFolderHasNoByteLeftStarts`, which failed before.
