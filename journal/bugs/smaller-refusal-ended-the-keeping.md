# A later, smaller refusal ended the keeping of a refused paste's target

- **Found by** an independent tester (a model), on real processes with a small disk.
- **How it showed.** A paste of 20 MB was refused, and 15 s later a small save of the same orphan. Then room was made for the save, but not for the paste. The orphan went one window later, in place of ten minutes, and the paste got `DANGLING_REFERENCE`.
- **Cause.** `RefusedLinks.plus` moves an id into the newest group. It dropped the group that this emptied, and with it the room that the paste needed. A `keep` was weakened in the same way.
- **Fix.** An emptied group stays, unless the new refusal needs as much room. All groups wait for the room that any of them needs, so that is enough. Until an upgrade is finalized all sizes are unknown, so old and new members reach the same state.

| option | why not |
| --- | --- |
| The newest group takes over the larger size | Small saves that go on would renew the large one's ten minutes for ever |
| Leave the id in both groups | Repeats would fill the list, which then keeps every orphan |

- **Test.** `RefusedLinkStoriesTest.aSmallerRefusalOfItsTargetDoesNotEndTheWaitForRoom` failed first, after a paste and after a `keep`.

## The status blamed a full disk for a `keep`

With 69 GB free, plain calls of `keep` showed as "a full disk has refused links". The ledger logs both alike, except that a `keep` has no size. The status now names both causes for a group of unknown size.
Telling them apart for certain would take a new field, only for a message. `aKeepIsNotPutDownToAFullDisk` failed first.
