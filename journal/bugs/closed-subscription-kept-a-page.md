# A closed Java subscription never freed its last page

- **Found by** an independent tester (a model). A client that opened a subscription, took one page and closed it ran out of direct memory.
- **Cause.** gRPC's `BlockingClientCall` asks for the next message after each read, and parses it only on a thread that reads. A page that had arrived but was never read stayed in Netty's pool.
- **Fix.** `ChangeStream` parses each page as it arrives, as all other calls do, so an unread page is ordinary garbage.
- **Not chosen.** Reading the cancelled call to its end would make `close` wait, beside a reader that may be reading too.
- **Cost.** Pages are parsed on the network's thread.
- **Test.** `LargeMessagesTest.aClosedSubscriptionFreesThePageThatItDidNotTake`. Before the fix, 100 subscriptions with pages of 1 MiB left 122 MiB.
