# Running out of direct memory did not stop a node

**Found by** reading. No load is known that shows it on a running node.

**Cause.** `-XX:+ExitOnOutOfMemoryError` covers only errors that the JVM itself raises. The one for a direct buffer is thrown by Java code, and Netty and gRPC catch it and drop the connection.

**Fix.** The JVM's limit is four heaps, so that no allocation fails first. `DirectMemoryWatch` stops the node once the JDK or either Netty holds more than one heap, which was their limit before.

**Options.** Catching the error would miss Ratis's gRPC, which turns it into a status and logs only text.

**Test.** `DirectMemoryWatchTest` allocates from each of the three. It does not run a node.
