# The Python client speaks HTTP/1.1, with binary messages

## The problem

A ZODB storage reads one object at a time, thousands of times for a cold page. It keeps a thread on the change feed, and
runs in servers and tools that fork. So the client had to be cheap for one read, and to survive a fork amid calls.

## Options

One thread read one object of 1,000 bytes, from a cluster of four nodes on the same two cores, on a busy machine. Each figure is the median of
three rounds of 2,000 reads, after four rounds of warming. Python 3.11, grpcio 1.86.

| transport | the client's CPU a read | p50 |
| --- | --- | --- |
| grpcio, unary | 363 µs | 1.14 ms |
| `http.client` and JSON, with no typed messages | 238 µs | 1.10 ms |
| `http.client` and binary messages | 212 µs | 1.09 ms |
| a plain socket and binary messages: the whole client | 118 µs | 1.09 ms |

A process then forked ten times while another thread made gRPC calls, and each child opened a new channel for one read.
With `GRPC_ENABLE_FORK_SUPPORT=0`, all ten children hung until their alarm. With `1`, gRPC logged that it skipped its fork
handlers, and the trial did not end in 45 s. That ruled grpcio out, so its `Pipe` was not measured.

JSON would have needed no change to the gateway. But bodies grow by a third, and protobuf's JSON mapping is pure Python.
The third encoding took about 60 lines of Java, most of them moved from the gRPC one.

## The choice

A pool of plain sockets, one call at a time on each, on the caller's thread. It needs no library but `protobuf`, and passes
through any reverse proxy. The price is a reader of HTTP replies to maintain, and a connection for each call that is under way.
That reader refuses a reply of unknown length, since a protobuf message that is cut between fields still parses.

A wrong guess: that the transport would shorten a read. The wait is the same in all four rows, so it lies in the cluster.

## Smaller decisions

- A repeat opens a new connection, and a name's addresses that failed come last. A client that keeps its connection never leaves a gateway
  that has lost the ledger, if all gateways share one address.
- A process keeps to one gateway, where the Java client takes them in turn. One Python process cannot load a gateway, and its commits then go where it read.
- The feed is a long poll, which needs no stream.
- The build generates the messages, so nothing generated is committed. It writes the module itself from the descriptor, because `protoc`'s own
  refuses any `protobuf` older than the build's, and Plone sites pin their libraries.
- An installed package `winnow` would hide the stubs that earlier manuals had users generate into a folder of that name. So the package extends its path.
