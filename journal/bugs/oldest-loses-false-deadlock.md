# A row's turn made a deadlock that PostgreSQL does not have

**Found by** a model running PostgreSQL's own isolation tests.

**How it showed.** A inserts a child row. B asks for the parent `FOR UPDATE`, and waits for A's key-share lock. A then updates the parent, and about every other time got "deadlock detected".

**Cause.** B held the row's turn while it waited, and A queued for that turn. PostgreSQL lets A pass, since A has a lock on the row already. The victim was random because ages are the last tick that a gateway has seen, and on a quiet cluster those are equal.

**Fix.** Turns only order work, so a branch goes on without a turn whose holder PostgreSQL says is waiting for it. Finer ages, which the finder proposed, would only have moved the error to B.

**Cost.** A waits up to 100 ms, until the node has asked PostgreSQL about B. A longer chain, in which B waits for a third that waits for A, still counts as a deadlock. Transactions that begin between the same two ticks are still equally old.

**Test.** `TestATurnMakesNoDeadlockWherePostgreSQLHasNone` in `test/transactions`, in which both are exposed.
