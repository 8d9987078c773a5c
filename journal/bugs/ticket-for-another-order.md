# An order with another order's ticket was answered with success and not carried out

- **Found by** an independent tester (a model).
- **How it showed.** A script released one hold and added the next with the same ticket. It got the TID of the release, no hold was taken, and the orphan went.
- **Cause.** Repeats were recognised by the nonce alone.
- **Fix.** The `Ordered` record holds a hash of the order. A known nonce with other content is `INVALID`.
- **Test.** `OrderStoriesTest.aTicketThatAnotherOrderHasUsedIsRefused`.
