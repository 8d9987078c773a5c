# `grace` took its ticket too late, and `relink` took any ticket from the future

- **Found by** a model, by reading.
- **`grace`.** It read the window, ran a preview, and only then got a ticket. A longer window that was set meanwhile was older than the ticket, and so was shortened without `--yes`.
  The command now gets its ticket first, and the ledger refuses the order if the window has been set since. A detach during the preview is no bug: it gets the whole new window from its own commit, as if it had followed the order.
- **`relink`.** A ticket whose position had not been reached never grew too old, so a late copy could outlast the ledger's memory of its request id, and link again. It is now refused, as it is for orders.
  That costs a call to the ledger for each relink.
- **Tests.** `UnsureAnswersTest.graceTakesItsTicketBeforeItLooks` and `OperatorCommandsTest.aRelinkWithATicketFromTheFutureIsRefused`.
