# The server's tests logged a leaked buffer

- **Found by** Netty's leak sampling, in the tests' output.
- **Cause.** It was in a test, not in the gateway or the client. `StalledClientsTest` opens gRPC calls that never ask for their replies, and gRPC does not free those once the server has ended the call.
- **How it was traced.** With `-Dio.grpc.netty.shaded.io.netty.leakDetection.level=paranoid`, the API's tests logged 598 leaks. The traces that name gRPC all lead to a client's stream. Some appeared under later tests, when the buffers were collected.
- **Fix.** The test asks for the replies as it ends. With the same flag, it and the two classes under which leaks had appeared log none.
- **Wrong guess.** Cancelling the calls left 221.
- **Test.** None fails on a leak: a report depends on when the garbage collector runs.
