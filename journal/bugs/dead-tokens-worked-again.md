# Dead tokens worked again

**Found by** two independent testers (models), and by reading.

| how it showed | cause |
| --- | --- |
| A token expired and was refused. The ledger's clock went back an hour, and it committed | Gateways compared the expiry with the leader's time of day, and nothing was logged |
| A standby was given the list of tokens in advance, and the newest list at the takeover. A token that this list had as revoked committed, and the command exited 0 | `token import` only added |
| Read: a ledger that goes back to old disks, or a stray member, loses a revocation until a node that was further is heard | A gateway whose copy differed from the ledger's threw its own away |

**Fix.**

- **An expiry is a revocation in the log** (`TokenExpiry`), whose TID is at or past the expiry. So it needs no new record, and works before the upgrade is finalized.
  A gateway refuses a token as expired only once the ledger has said so. If the time runs out between two answers, the call waits for the next.
- That is for good, so it goes by the time of day that a majority of the members have reached. One wrong clock neither ends a token nor keeps one.
- `token import` first revokes the tokens that have ended in the list, by their hashes. It names one that is valid here under a name that the list has as suspended, or has for another dead token, and exits 1.
- A gateway remembers the revocations that it has seen (`RevokedTokens`). It goes on refusing those tokens, and orders the revocation again.

| option | why not |
| --- | --- |
| Take the newest TID for the time of day, since it never goes back | After one jump forward by a year, every new token would have expired already, for a year |
| Count a lifetime on the log's clock | That stands still while the cluster is off, and the API gives a date |
| Log an expiry five seconds early, so that no lease outlasts it | Tokens would end before their time |
| Answer no gateway after a restart of the ledger until half of the stores serve | Named tokens could not even ask for the status while stores are down |

The first fix stopped asking for the time when no token was left to expire. After a jump forward had ended them all, it kept the wrong time, and refused every new token with an expiry. An independent tester (a model) found that.

**Cost.** Once some token has had an expiry in its term, the leader asks the members for the time once a second. If most of their clocks jump forward, as a single member's can, the tokens that they pass stay dead and must be replaced.
While no majority answers in a term, as early in a rolling upgrade, the leader goes by its own clock and logs no expiry.

**Tests.** `TokenExpiryStoriesTest`, `TokenImportTest`, and in `NamedTokensTest` `noTokenIsRefusedAsExpiredBeforeTheLedgerHasSaidSo` and `aRevocationThatTheLedgerHasLostHoldsAndIsOrderedAgain`.

**What is left.** If most ledger disks go back without `--restored`, and every gateway restarts too, a revoked token holds until a store or collector that was further is heard. Until then the nodes that have spoken look just as after a power cut.
`OldLedgerStoriesTest.aRevokedTokenStaysDeadThoughEveryNodeThatRunsHasGoneBackUnannounced` is expected to fail.

Two leads about other users of the machine were looked at with these, and stay open in `OtherUsersTest`. A third, that a secret which all can read is accepted, had been fixed already.

- The inputs of `import`, `restore` and `salvage` are not checked for their owner. The check that secrets get would refuse a backup that the service's user wrote to an administrator who restores it, so it needs a rule of its own.
- On loopback a gateway speaks plain HTTP, so an application gives its token to whoever takes the port while the cluster is stopped. TLS there would break every client that follows the manual.
