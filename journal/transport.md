# One connection to each peer, with large messages in pieces

**Problem.** Nodes exchange very many small calls (validations, index reads, heartbeats) and a few huge ones (a log entry
of up to 96 MiB, a partition's copy). Between the test machines one stream carries 50 to 225 MiB/s (a trial made before the
build), so a heartbeat queued behind 100 MB waits up to 2 s, which is how long the ledger takes to call a node dead. A node
may also have 1,000 peers.

| option | why not |
| --- | --- |
| gRPC, which the public API already uses | It would mean a second schema for every internal record, and an HTTP/2 stream for each call |
| One connection, whole messages | The wait above |
| A second connection for large messages | A caller cannot know that a reply will be large, so the two connections must be paired and must fail together. It doubles the sockets |
| **One connection; messages over 64 KiB go in pieces, and small ones go first** | Chosen |

Only the last was built. The others were rejected by reasoning.

Loops encode and decode, and socket threads only move bytes. A socket thread packs all that has gathered since its last
turn into one write, so batching grows with load and a lone call waits for no timer.

## Figures

Two hosts in one JVM, over loopback, with one loop on each side and 100-byte echoes; three runs of 3 s after a warm-up. The
32-core machine was **shared**, with a load average of 70 to 130, so the spread is mostly the queue for a core.

```sh
mvn -q -Dquick -pl platform -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/jars
java --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED --enable-native-access=ALL-UNNAMED -XX:+UseZGC -Xmx6g \
  -cp "platform/target/classes:platform/target/test-classes:$(cat platform/target/jars)" winnow.platform.net.CallsBenchmark
```

| | plain | TLS |
| --- | --- | --- |
| 512 calls at once, calls/s | 208k, 228k, 250k | 142k, 204k, 408k |
| one at a time, p50 | 0.10 to 0.15 ms | 0.06 to 0.12 ms |
| one at a time beside 100 MB echoes, p50 | 0.06 to 0.19 ms | 0.08 to 0.10 ms |
| the same, p99 | 3 to 36 ms | 44 to 61 ms |
| the same, worst | 92 to 370 ms | 155 to 267 ms |

The noise hides any cost of TLS for small calls. One caller also reached 1,000 peers, all in the same JVM, with no failed
call: 13k calls/s in a single run that included opening the connections.

**The limit.** A small call still waits for whatever the kernel has already buffered, and for the receiving socket thread to
allocate the large message's array. Which of the two makes the tail above was not measured. `TCP_NOTSENT_LOWAT` would bound
the first, but needs Netty's native transport.

## Socket threads, or loops that do their own socket work

Between machines, nodes spent more time in the kernel than in Java. A call crosses a socket thread on its way out and another on its way
in, and so does its reply: six wake-ups where two would do.

Both designs were built. In the second (`1ba9170`), a loop waits in Netty's selector. Replies say which loop answered; after 32 small
answers the caller opens a connection of its own, and the callee hands it to that loop. Rare and large calls keep the shared connection.
One run each on a quiet machine:

| | one socket thread (chosen) | direct connections |
| --- | --- | --- |
| 4,000 commits/s on 32 cores: nodes' CPU; p99 | 11.1 cores; 17.1 ms | 9.5 cores; 16.0 ms |
| the same on 14 cores, where each node has one lane and G1 | 6.6 cores; 26.0 ms | 5.6 cores; 20.5 ms |
| at the ceiling: CPU a commit, generator included | 1.06 ms at 20,422/s | 1.04 ms at 21,892/s |
| at the ceiling: how busy the leader's loop is | 43% | 61% |

The ceiling runs lost about a core to the host, and the second had batches 2 ms apart.

We expected the gain to grow with load. It shrinks: a busy socket thread seldom sleeps and packs many messages into a write, while direct
connections multiply, and each carries fewer. The price is on the one part that cannot be spread: by arithmetic the leader's loop would fill at
36,000 commits/s instead of 47,000, before TLS, and the fleet's target is 40,000. A loop that stalls would also stop answering pings. So
`511e380` went back. Direct connections for every role but the ledger may be the best of both; that was not measured.

What did pay was fewer socket threads. With one for each loop, a loop's turn woke up to four of them. With one for all four loops, those of
the gateways, ledger and stores took 1.8 cores where they had taken 2.3, at 4,000 commits/s (that run also sent at the end of each turn). With TLS a node has one for two loops; that figure is a guess.

## Dead connections

TCP may take many minutes to give up on a peer that lost power, and after a partition heals it may be as long before it
retransmits. So a caller that awaits answers pings once a second, the peer's socket thread answers, and after five unanswered
pings the connection is dropped and its calls fail. Two details matter:

- Silence is counted in ticks, not read off the clock. Otherwise a node that was itself paused would drop every connection.
- "Awaits answers" includes calls that have timed out. A caller whose timeouts are shorter than a tick may have nothing
  outstanding at any tick, and would keep a dead connection for ever.

## Who may connect

Every node holds the key of the cluster's own certificate authority, and makes its certificate at each start. Certificates
issued ahead of time would let one node's access be withdrawn, but need a list of hosts and a step for each new node. One
certificate for all would need host-name checks turned off in three TLS stacks, the clients' among them. With one file, adding
a node is copying that file; the price is that any node's disk gives away the whole cluster.
