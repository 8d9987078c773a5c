# Dead clients kept their connections for an hour

**Found by** an independent tester (a model), from the journal. A gateway never probed an idle connection.

**Fix.** TCP's keepalive probes after a minute, and gives up after two. HTTP/2's pings would miss HTTP/1, and cut off a client that is only frozen.
`AccessTest.theKernelProbesAnIdleClientWithinAMinute` checks the kernel's timer. No test cuts a client's power.

**Not tried.** What half-finished TLS handshakes and a fast flood of connections can do is still only suspected.
