# The old server acknowledged values and writes after the switch

**Found by** a model testing the import and the feed.

**How it showed.** Both sides gave the same sequence value. `session_replication_role = replica` wrote past the fence, and `--finish` lifted it.

**Cause.** The fence was ordinary triggers on tables.

**Fix.** Its triggers always fire, DDL is refused, and each sequence is left at the end of its range. `--finish` keeps all that, and `--reopen` undoes it. The seeded test then showed the same for the cluster's sequences after `--back`. Making the database read-only was rejected: open sessions do not notice, and clients can override it.

**Cost.** `nextval` gets 2200H, not 25006. Going back takes two more DDL statements for each sequence.

**Test.** `TestTheOldServerAcknowledgesNothingAfterASwitch` in `test/movein`.
