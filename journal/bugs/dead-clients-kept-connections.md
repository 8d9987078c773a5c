# Dead clients kept their connections for an hour

**Found by** an independent tester (a model), from the journal. A gateway never probed an idle connection.

**Fix.** TCP's keepalive probes after a minute, and gives up after two. HTTP/2's pings would miss HTTP/1, and cut off a client that is only frozen.
`AccessTest.theKernelProbesAnIdleClientWithinAMinute` checks the kernel's timer. No test cuts a client's power.

[Half-finished TLS handshakes and floods](handshakes-used-up-a-gateway.md) have a file of their own.
