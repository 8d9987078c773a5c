# An ordinary pack forced a new migration

**How we knew.** An independent tester (a model) packed between two runs. Every later run said that the old database had lost transactions.

**Cause.** A pack drops a transaction that is empty or wrote only garbage. The command excused the loss of the last one that it had read only if the next was marked as packed.

**Fix.** It is also excused if every earlier transaction is marked so. Likewise, a ZEO server goes on naming its last transaction after a pack has dropped it, which was taken for damage.

**Cost.** In that case the command lists all transactions once. A restore of a freshly packed file passes for a pack, and [the final check](migration-checked-itself.md) then corrects the copy.

**Test.** `test_a_pack_may_drop_the_last_transaction`.
