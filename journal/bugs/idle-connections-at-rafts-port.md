# Idle connections to Raft's port stopped a ledger member

- **Found by** an independent tester (a model).
- **How it showed.** 4,200 connections that sent nothing stopped a member with 4,096 descriptors: `/proc/self/status: Too many open files`. They needed no secret.
- **Cause.** [The earlier bound](idle-connections-stopped-a-gateway.md) was a handler of our own Netty. Ratis listens with a shaded Netty, so the third kind of port had none. A process opens no other kind.
- **Fix.** The counting is now `AcceptedSockets`, which knows no socket's type, with one small handler for each Netty. On Raft's port a peer is a stranger until gRPC calls its transport ready, which is after the TLS handshake with a certificate of the cluster.
- **Options.** gRPC's handshake timeout only sets the rate that a flood needs. A forwarder of our own in front of Ratis would copy every entry once more, and leave the inner port open.
  gRPC takes a listening channel only together with its threads. They last as long as the process, as gRPC's own do, so that a log that is closed and opened again does not wait for them.
- **Tests.** `RaftPortLimitTest`, and `FewDescriptorsTest` on a real process. Both failed before.
