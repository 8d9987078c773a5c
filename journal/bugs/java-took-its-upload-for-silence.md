# Java took its own slow upload for the gateway's silence

- **Found by** an independent tester (a model). A commit of 20 MB over 5 Mbit/s needs 34 s, but was begun again after 12 s and after 24 more, and then timed out.
- **Cause.** gRPC queues a whole request at once, and only arriving bytes counted as signs of life.
- **Fix.** A request of over 256 KiB is sent as a stream of one message, since only a stream is told when its messages have left. Until then, a small call goes over the same connection twice in each allowed silence, and its answer counts as a sign of life. A frozen gateway is still left after one such silence.

| option | why not |
| --- | --- |
| Count the bytes that leave, as Python does | gRPC's tracer reports them when they are queued. The true count needs a handler inside its bundled Netty |
| Assume a slower link | Every client would wait that much longer for a frozen gateway |
| Rely on keepalives until the request has left | They take 20 s, and a proxy answers them for a frozen gateway |

**Cost.** Behind a proxy, another gateway may answer the small call. In the first version, that could keep an upload waiting at a frozen gateway until its timeout. So one unanswered small call now ends the attempt. With N gateways behind the proxy, that takes about N of them.

**Partly open.** A second independent tester (a model) sent requests through a local proxy to a real gateway. At 5 Mbit/s, a commit and an attachment of 20 MB were each sent once. At 1 Mbit/s, a commit of 4 MB was begun again and timed out with a failed keepalive, and an attachment of 8 MB had not ended after 170 s. The likely cause is that the socket's buffers take seconds to drain, and the small call and the keepalive wait behind them. The caller gets `UNAVAILABLE`, so nothing is lost. `aRequestThatWaitsInASlowLinksBuffersIsSentOnce` is expected to fail.

**Tests.** `LargeMessagesTest.aRequestThatTakesLongToSendIsSentOnce`, which sent 10.4 MB for a commit of 4.2 MB before the fix. Two more cases there freeze a gateway, directly and as if behind a proxy.
