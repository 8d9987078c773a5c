# Past 1,024 subscriptions to a gateway, every other call of that Java client failed

- **Found by** an independent tester (a model), who had the clients.
- **How it showed.** With 2,100 subscriptions over two gateways, each call ended as `UNAVAILABLE … silent`, while a new client committed at once.
- **Cause.** A gateway allows 1,024 streams on a connection, and gRPC queues further ones in silence. Endless streams shared the connection with calls and probes.
- **Fix.** `LongCallConnections` gives subscriptions, long polls and scans connections of their own, and one more for each 512. It costs a client that subscribes a second connection to each gateway.
- **Options.** Refusing the 1,025th subscription would break programs that the Javadoc allows. Counting streams in a gRPC interceptor misses the end of a blocking stream that nobody reads again.
- **Test.** `ClientFailoverTest.moreLongCallsThanOneConnectionCarriesLeaveRoomForOtherCalls`.
