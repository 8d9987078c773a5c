# After an election, the status page gave a node that was down "0 B" free

- **Found by** an independent tester (a model), who had the clients.
- **Cause.** A new leader has no report from that node, and the page printed the field's zero.
- **Fix.** It says "not known" for a node that is down.
- **Test.** `WebPageTest.diskUseDoesNotFallWhenANodeStopsReporting`.
