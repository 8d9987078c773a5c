# Nodes that swapped IP addresses stopped all commits

- **Found by** an independent tester (a model).
- **How it showed.** Three stores with host names restarted at each other's addresses, as containers may. No commit succeeded in 150 s, until the gateway was restarted.
- **Cause.** A name was looked up only to open a connection, and the JVM's cache gave the old address. The node there refused each request as another's, but answered pings, so the connection never ended.
  Off loopback TLS refuses that connection, since the certificate names another host.
- **Fix.** `MovedHosts` looks each connection's name up every second, and closes the connection once the name no longer has its address. A failed look-up closes nothing.
- **Options.** Closing after the refusal "this is store-2, and not store-1" misses the requests that name no node, such as all those to a ledger member. Comparing the dialled name with the callee's own in the handshake
  would refuse every alias, such as `localhost` in `--ledgers`.
- **Left.** The wait is the JVM's cache of names, 30 s, as it is for a move to an unused address.
- **Test.** `MovedHostsTest.aNameIsFollowedAlthoughAnotherNodeAnswersAtItsOldAddress`, which failed before.
