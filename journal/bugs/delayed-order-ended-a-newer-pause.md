# An order without a ticket, held up in a proxy, ended a newer pause or hold

- **Found by** reading the code, and shown by an independent tester (a model).
- **How it showed.** A `resume` timed out in a proxy and was repeated. After a later accident and a new pause, the proxy delivered the first, and all 101 protected objects went. The same with `release-hold`.
- **Cause.** A gateway dated a ticketless order by its arrival. Nothing in such an order tells a late copy from a new one.
- **Fix.** The ledger refuses an order without a ticket if it would take protection away: a `resume` that names no pause, the release or shortening of a hold, a shorter window, a higher sweep limit. The cost: scripts that give those orders over the API must fetch a ticket first. The commands and the Java client already did, except those of 0.1.0.
- **Test.** `OrderStoriesTest.anOrderWithoutATicketTakesNoProtectionAway`.

| option | verdict, by reasoning |
| --- | --- |
| Refuse only if the ledger remembers an order that this could be a copy of | Keeps most scripts working the first time, and fails them the second. It misses a sender that gave up without repeating, and any delay over ten minutes |
| Date every such order ten minutes back | Whether a script works would depend on how long its job took |
| Require a ticket for whatever takes protection away | Chosen. A refused order keeps objects, and says what to do |

A wrong turn in the tests: the simulated client first fetched its ticket inside the gateway, in the same call as the order. An attempt that lay in a frozen gateway then got a fresh ticket when it thawed, and `aResumeThatWaitedInAFrozenGatewayDoesNotEndALaterPause` rightly failed.

After the fix that story no longer caught the mutant `backdated_ticket`, since its `resume` is refused either way. A story of a late hold now does.
