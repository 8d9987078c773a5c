# A refused order acted later, and an old one was called refused

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A `resume` waited in a frozen gateway, and its repeat was refused because two pauses stood. The operator ended his own pause, the gateway thawed, and the order ended a colleague's.
  Also, the repeat of an order that had acted over 10 minutes earlier was told that it "was not carried out".
- **Cause.** The ledger logged only the orders that acted, and took a forgotten ticket for an outdated one.
- **Fix.** A refusal is logged as an `Ordered` record with no TID and an inverted hash. A leader of 0.3.0 takes that ticket for another order's, and refuses too, so no new record was needed. The ticket still serves for a different order.
  A ticket that is too old is answered `forgotten`. Until the upgrade is finalized the code stays `CONFLICT`, with the true words.
- **What it costs.** One record for each refused order. A program that retries a refused order needs a new ticket.
- **Tests.** In `OrderStoriesTest`: `aCopyOfARefusedOrderDoesNotActOnceTheObjectionHasGone` and `theLateRepeatOfAnOrderThatActedIsNotCalledRefused`. Both failed before.
