# Clients said that a stored commit was not stored

- **Found by** an independent tester (a model).
- **How it showed.** ZODB's `commit()` raised `DisconnectedError` after a finish, so a payment was booked twice. Java gave `FORBIDDEN` for a stored commit. After `UNAVAILABLE`, Java did not give the request id.
- **Causes.** ZODB reloads stale persistent classes at the end of `commit()`, and that load's error passed for the commit's. It also replaced an `UnfinishedCommitError`. Java's list of errors that turn an attempt away unread lacked `FORBIDDEN`, and its list of calls that change something lacked `abort`, `stage` and every order.
- **Fix.** The storage wraps `Connection.newTransaction`, and raises `AfterCommitError` or lets the commit's own error through. Java treats each request with an id or a ticket alike, and `WinnowException` has `requestId`.
- **Tests.** `storage/test_outcomes.py`, `ClientOutcomesTest` and `test_endings.py`.
- **Other option.** Hiding the failed reload would let `commit()` return, but the next transaction would see a stale class.
- **Cost.** One more of ZODB's methods is wrapped.
