# Behind one address, clients stayed on a gateway that had lost the ledger

- **Found by** an independent tester (a model).
- **How it showed.** One of two gateways was cut off from the ledger. A Java client that came through a TCP load balancer, or through a name with both addresses, made no commit in 137 s. One that knew both URLs made 613.
  The client also repeated a proxy's 413 until its timeout.
- **Cause.** The client took one URL for one gateway. The cut gateway answered pings, so repeats and probes stayed on its connection. gRPC used only a name's first address.
  Every answer without Winnow's trailer counted as a lost connection.
- **Fix.** Both ends give up a connection on which a call was `UNAVAILABLE`; [the manual](../../docs/reference/limits.md#connections) has the rules. The gateway's half serves every client, and only the client's half helps against a frozen gateway.
  A proxy's 401, 403 and 413 end a call. They are no verdict on its earlier attempts, nor on the calls in a pipe, so those stay open. A call's third attempt leaves the pipe, so that a proxy can refuse it alone.

| option | why not |
| --- | --- |
| Connect anew only after a failed probe | The probe is an empty read on the first connection. It passes on a gateway that has lost only the stores, and says nothing of the other connections, which may lead elsewhere |
| Send clients away only while `/readyz` fails | It reads the root, so it misses a gateway that has lost other partitions. It would also need a check that runs all the time |
| Replace a connection after any failed attempt | An attempt that spent its time on the handshake would replace each new connection before it could answer, on a slow link for ever. Only attempts that began on an open connection count |
| `round_robin` over a name's addresses | Every other call would still go to the cut gateway, and a commit would leave the gateway that has just read its objects |

- **Cost.** While a whole cluster is unavailable or overloaded, each busy connection makes a handshake every 3 s at most. That was not measured with many clients.
- **Tests.** `BehindOneAddressTest`, and `NginxTest`, which runs a real nginx with `examples/nginx.conf`.
