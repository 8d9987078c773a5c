# One path for gRPC and JSON

**Problem.** One `.proto` must be served in two encodings with the same tokens, limits and errors. A gateway must take a 128 MiB
request, refuse overload with bounded memory, and name the cause of every bad input.

All figures are from a 32-core machine at a load of 60 to 90, with a database that answers at once. They are rough.

## gRPC: a stock service, or five bytes of framing

Armeria's gRPC service buffers and parses a message before our code sees it. Two needs ruled that out; it was not built.

- Bytes must be charged as they arrive. gRPC sends no length in its headers, so they cannot be charged up front.
- An empty `Write` is 2 bytes on the wire and about 50 in memory, so 48 MiB of them would take over 1 GB. They must be counted
  before they are built. For the same reason references are `fixed64`: a one-byte varint grows eightfold when parsed.

Every call was unary, so the framing is a prefix and a trailer. Both encodings then share one path, `CallService`. The cost is no
compression, and framing by hand for the one stream that came later ([pipes.md](pipes.md)). The stock Java and Python libraries are the tests of conformance.

## JSON: protobuf's `JsonFormat`, or a reader on Jackson's tokens

CPU time and allocation to parse a commit, median of seven:

| commit | own reader | `JsonFormat` 4.36.2 |
| --- | --- | --- |
| 3 writes of 500 bytes | 7.6 µs, 9 KB | 7.2 µs, 22 KB |
| 100,000 writes | 70 ms, 121 MB | 124 ms, 303 MB |
| one body of 16 MiB | 34 ms, 123 MB | 33 ms, 154 MB |
| 1,000,000 references | 74 ms, 69 MB | 132 ms, 183 MB |

**Wrong guess:** that `JsonFormat` would be several times slower. It is level on small requests, and within 2.4× on everything,
writing included. Strictness decided. It reads `{"requestId":"a","requestId":"b"}` as `b`, so a repeated `refs` would silently drop
references; it accepts `{requestId:'a'} junk`; and it builds a tree of the whole text before any count can be checked. It was timed
on its own and never served requests, so no commit holds it. The own reader follows the descriptors, so a new call needs no JSON code.

## What the layer costs

| calls of 1.5 KB | rate | gateway CPU a call | client CPU a call |
| --- | --- | --- | --- |
| gRPC, 450 connections, paced | 20,000/s | 76–84 µs | 71–80 µs |
| gRPC, 2 connections, flat out | 26,000–31,000/s | 46–51 µs | 39–48 µs |
| gRPC, 8 connections, flat out | 65,000–70,000/s | 43–46 µs | 36–38 µs |
| JSON commits, 450 connections, flat out | 34,000 while warming, then 50,000/s | 135, then 73 µs | |
| JSON reads, likewise | 33,000, then 47,000/s | 94, then 70 µs | |

The profile is flat: no method has 4%. The one finding was that Armeria, by default, flushes headers, body and trailers apart. Declaring
replies whole took a call from 3.1 write system calls to 1.0. The gain in CPU was lost in that machine's noise.

A commit of 100,000 writes, of 16 MiB, or of 1,000,000 references passes this layer in 70 to 200 ms as JSON, and, once warm, in 25 to
115 ms as gRPC. Anything over 64 KiB is converted on threads of its own.

## The gap that was not there

`bench transports` showed small gRPC calls 40 to 90% slower than JSON on an idle cluster, on a quiet machine and on a busy one. But
it timed gRPC first, and most of the path is shared, so gRPC paid for compiling it. The scenario now warms every call before it
times any (`8fcbccc`); [earlier-figures.md](earlier-figures.md) has the figures. In a profile of the whole scenario, writing and reading JSON
took a sixth as much CPU as the stores' loops did, so neither encoding is worth more tuning. What was slow in both was a commit that
rewrites what it has just written: see [read-path.md](read-path.md).

## Refusals that arrive

Armeria's own size limit stops reading and closes the connection. A client that sends its whole body before it reads, as Python's
`urllib` does, then risks a broken pipe in place of the error. So that limit is off: `Upload` answers at once, and reads on into nothing.
A 200 MiB body gets its `TOO_LARGE` through `urllib` in 0.4 s.

**What failed.** Closing a server takes 2 s. Shutting down its worker threads by hand changed nothing, because the wait is for the
acceptor's threads, which Armeria keeps to itself. That was taken out again.
