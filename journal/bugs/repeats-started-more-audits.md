# Behind a proxy, one `winnow audit` ran four audits and failed

- **Found by** an independent tester (a model).
- **Cause.** The call was silent until the audit ended, so the proxy's timeout cut it. The gateway, not the caller, named the audit, so each repeat queued another. A wait for changes of 60 s met the same timeout.
- **Fix.** The caller names the audit and asks in calls of 5 s, which return its progress. A gateway first asks all collectors which one has that name, since the first that is up may have changed meanwhile.
  The Java client also makes a long wait for changes out of short ones.

| option | why not |
| --- | --- |
| A stream with heartbeats | JSON has none, and a broken stream would still start the work again |
| Join whichever audit is running | Its TID may be older than the call, so an operator who has just repaired something would get the old finding. For the same reason a call with no name is never joined to a running audit |
| Record audits in the log | The marks are in memory, so the record would outlive the work that it names |
| Start a failed audit again on every repeat | Each reply with progress renews the client's timeout, so an audit that always fails late would run for ever. Repeats start it again for one minute |

- **Left.** A collector that stays silent for 5 s is taken for dead, and the audit begins on another, although the first may go on. That costs work, and no answer is wrong.
- **Tests.** `AuditJoinStoriesTest`, and `NginxTest.anAuditAndAWaitForChangesOutlastTheProxysTimeout`.
