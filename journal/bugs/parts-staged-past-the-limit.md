# Parts that could be staged but never prepared

**How we knew.** An independent tester (a model) sent what a refusal had named as the limit on nodes of 768 MiB: 72,916 writes, and just under 24,466,773 bytes.
Every `stage` was taken. The `prepare` was then `TOO_LARGE` at 39,010,060 bytes, and advised splitting the commit. The manual says that the `stage` which passes the limit is refused.

**Cause.** Below 1024 MiB a commit counts 200 bytes more for each write, and the joined parts are checked as a commit. The rule for parts left that out. The tests on real nodes had 1200 MiB or more, where the commit's rule is off.

**Fix.** The rule for parts calls the commit's rule too, and its message says how it counts (`aPartIsRefusedIfASmallNodeWouldRefuseTheWhole`).
Exempting parts from the commit's rule was rejected, since small heaps have not been measured with more.

The references that a transaction replaces are known only when it is validated, so those can still make a `prepare` too large.
