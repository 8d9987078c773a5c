# Replies that nobody counted killed gateways

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** 28 reads of 30 MiB, each cancelled by a client that then read nothing, made a gateway exit: "buffers outside the heap take 1719 MiB". So did one transaction of 1.9 million writes, with 900 subscribers.

There were two causes, and the tester had read only the first.

| cause | fix |
| --- | --- |
| A cancel ends a call at once, and its share of the budget went with it. But the socket still holds the last slice that it was given, and a slice keeps its whole buffer alive | `ClientConnection.whenOver` waits for the socket's last write if the reply did not end well. Until then the reply is charged, and its connection is watched and cut off like any that stalls |
| The feed and the pipe took Armeria's `whenConsumed` for "the piece has left". It means only that the server has taken the piece, which then waits in HTTP/2's flow control. So the newest piece of every stream was charged to nobody, with no cancel at all | `ReplyStream`, which both use, takes a piece to have left when the server asks for the next. It does that only after the write has ended |

**A wrong guess.** We fixed the first cause, saw its script and a new test pass, and took the matter for closed. With 900 subscribers both gateways still died.
The test had passed for the feed by accident: its scripted database gave the large page again and again, so the second page's charge stood in for the first's. Armeria's source then showed what `whenConsumed` does. A comment of ours had said the opposite since the feed was written.

| option for the second cause | why not |
| --- | --- |
| Write an empty piece after each, and wait until that is taken | One more frame and flush for each batch of a pipe, which carries most commits |
| Keep a piece charged until the next is taken | An idle pipe would hold its last replies' shares for half a minute |
| Send large frames in slices of 64 KiB | Then all 900 subscribers are served at once, each at a 900th of the speed. All time out and begin again. Admitting 15 at a time lets each finish |

**Cost.** `ReplyStream` extends a class whose constructor Armeria has deprecated, since only a subclass sees the server's demand. A pipe's calls stay open until their replies are written, and not only taken.

**Results.** The reads: 13 replies were admitted and the gateway stayed up. For the subscribers, see [the large commit in the feed](large-commit-stalled-the-feed.md).

**Tests.** `StalledClientsTest.aCancelledReplyStaysChargedUntilItsConnectionIsCutOff` and `aPieceOfAStreamIsChargedUntilItHasLeft`. Both failed before. They use a client that speaks HTTP/2 by hand, because a real one always reads its socket.
