# Finalizing an upgrade stopped a gateway or relay whose disk was full

- **Found by** reading the code.
- **Cause.** A node saves the new cluster version before it uses it, and takes the room from its ballast. Gateways and relays had none.
- **Fix.** Every node that starts below its program's version keeps at least 1 MiB of ballast.
- **Not chosen.** Going on without the file. An older program would then accept the folder.
- **Limit.** The disk must have had that much free when the node started.
- **Test.** `VersionFileTest.aRiseIsSavedOnADiskWithNoByteLeft` failed before, for a node with no data.
