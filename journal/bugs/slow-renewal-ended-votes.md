# One frozen gateway ended the lease of a large vote

- **Found by** an independent tester (a model).
- **How it showed.** With one of two gateways frozen, a living process lost a vote of 20 MiB at a lease of 20 s.
- **Cause.** One thread made all renewals in turn, and a large request waits long before it tries another gateway.
- **Fix.** Each renewal has a thread of its own, and begins with a small call, which finds a frozen gateway in 2 s.
- **Tests.** `test_a_renewal_that_waits_holds_up_no_other`. No test covers the small call.
- **Cost.** One more small call for each renewal.
