# COMMIT succeeded without one shard's writes, after ROLLBACK TO SAVEPOINT

**Found by** a model testing the core, by reading and then with two sessions. It needs no fault.

**How it showed.** A transfer writes on two shards and sets a savepoint. Its next statement fails a `CHECK` on one shard, while its part on the other still waits for a row. That part then loses a conflict. `ROLLBACK TO` and `COMMIT` succeed, the id reads `committed`, and the debit is stored without the credit.

**Cause.** A conflict ends the whole branch. Its error goes to the statement's reader, who had gone, since the client already had the first error. The attempt dropped the stream and noted the loss, but only one check, for snapshots, read that note. `ROLLBACK TO` looked only at the calls that were still running when it came.

**Fix.** A lost branch now fails the three ways forward: sending statements, rolling back to a savepoint, and beginning a commit. The note is also made when the failing Request was the branch's first write. Any failure that ends a stream went the same way, such as a deadlock or a change of primary.

**Cost.** None.

**Test.** `TestASavepointDoesNotHideTheLossOfABranch` in `test/transactions`, at both levels. The simulation rolls back to savepoints too and had not shown this.
