# Idle connections with no token stopped a gateway

**Found by** an independent tester (a model).

**How it showed.** 4,200 connections that sent nothing stopped a gateway with 4,096 file descriptors: it could no longer open `/proc/self/status`.

**Cause.** The bound on connections ignored the limit on descriptors. It also refused the newest, so with more descriptors, idle connections kept applications out
until the idle timeout of an hour. The port for other nodes had no bound at all.

**Fix.** `ConnectionLimit` sits on both listening sockets. It leaves descriptors for the node itself, and past the bound closes the oldest connection that has shown
no token or secret. It counts on the accepting thread, and pauses accepting while closes are outstanding, so a burst cannot run ahead of the count.

**Options.** A short timeout for silent connections only sets the rate that a flood needs. Counting when a worker thread sets a connection up is too late, since the
descriptor is taken by then. Closing from the address with the most connections was not built: behind a proxy all have one address.

A first version kept back only a quarter of the free descriptors. Under a limit of 320, with both ports flooded, that did not cover the selectors and the
sockets that were still closing, and the gateway stopped. So 128 more are kept.

**Cost.** Under a low limit a gateway takes a quarter fewer clients. A new connection must show its token before a flood has opened as many as there is room for;
one that loses that race is closed, and its client connects again.

**Test.** `FewDescriptorsTest` on a real process, `StalledClientsTest.idleConnectionsWithoutATokenMakeWayForApplications` and `MembersOnlyTest.connectionsThatNeverBeginTheHandshakeMakeWayForMembers`.
