# A growing buffer of Netty's could overwrite others

- **Found by** an independent tester (a model), in Netty's history. We have not seen it happen. The nodes' transport uses Netty's default allocator, and `Outbox` grows buffers.
- **Cause,** from the difference between the sources of `netty-buffer` 4.2.21 and 4.2.22. In the adaptive allocator, one thread asked for the free space of a chunk that another was using, and asking also wrote the chunk's count of used bytes. A buffer could then be given more room to grow than its segment has. 4.2.22 asks without writing, and limits that room to the segment.
- **Fix.** Netty 4.2.22. With it came zstd-jni 1.6.0-3, RocksDB 11.14.0, Ratis 3.3.1 and gRPC 1.86.0. We could not resolve gRPC 1.87.0 or `ratis-metrics-default` 3.3.1.

## The bundled copies

| bundled in | Netty | has the race | the allocator of its channels |
| --- | --- | --- | --- |
| `grpc-netty-shaded` 1.86.0, in the Java client | 4.2.17 | Yes | Pooled |
| `ratis-thirdparty-misc` 1.1.0, between ledger members | 4.1.136 | Yes | Pooled |

Both versions' sources have the faulty lines, but neither copy's channels use that allocator. In both jars' bytecode, gRPC's `Utils.getByteBufAllocator` makes a `PooledByteBufAllocator` of its own, and the client and server transports set it on each channel. Only the system property `useCustomAllocator=false`, under each jar's prefix, selects Netty's default. Winnow never sets it, and 4.1's default is pooled anyway.

So we changed nothing there. Moving the client to the unshaded `grpc-netty` would bring the fix, but would force our Netty on applications.
