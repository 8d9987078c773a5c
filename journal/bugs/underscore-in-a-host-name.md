# A ledger host with `_` in its name was taken, and no cluster formed

- **Found by** an independent tester (a model).
- **How it showed.** Three members at `my_host:PORT` started, and never elected a leader. Their logs had only Ratis's trace of a peer that went from `STARTING` to `EXCEPTION`.
- **Cause.** Members reach each other by gRPC, which parses the peer as a URI's authority. `java.net.URI` allows no `_` in a host.
- **Fix.** `NodeSettings` refuses, on every role, a list of several members in which a host is not one that a URI may have, and says what to give. The Java client's refusal of such a URL names the `_`.
- **On the way.** The check prints each address, and `SettingsFileTest`'s garbled files then showed that `[a:1]:7001` could be parsed but not printed. It is now refused.
- **Options.** Resolving the name before Ratis sees it would store an address that may change. Refusing `_` in every address would break stores and one-member ledgers, which never go through gRPC.
- **Test.** `NodeSettingsTest.aLedgerHostWithAnUnderscoreIsRefusedByName`.
