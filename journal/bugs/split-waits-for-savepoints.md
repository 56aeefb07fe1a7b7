# A split waited for any transaction with over 64 savepoints

Found by a model testing the operator's tools.

**How it showed.** `sluice split` said that the new members were following, and then nothing, for as long as one such transaction stayed open.

**Cause.** It asked each new member by SQL how far it had replayed. A new standby takes no connections while such a transaction is open.

**Fix.** Such a member asks the parent's PostgreSQL what its own receiver has reported. The transaction then ends at the seal, like any other.

**Cost.** The new members must restart PostgreSQL to learn their exact position, so writes paused for about 1.5 s in the test, on a busy machine. If that outlasts the seal's 5 s, the attempt fails and the next is made without that transaction.

**Test.** `TestASplitDoesNotWaitForATransactionOfManySavepoints` in `test/split`.
