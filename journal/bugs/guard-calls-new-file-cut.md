# The page guard called a sound primary's file cut

No row was lost. It cost a shard of three a new copy, and would have stopped a shard of one.

**Found by** a model that ran three sessions of DDL on a shard of three, with `--shared-buffers 4MB` and PostgreSQL 15. They built indexes of every kind, truncated and rewrote tables, and cancelled or rolled back some of that, while members were switched or killed.

**How it showed.** No disk had been harmed, yet the member logged `it has lost the rows in page 0 of base/16384/18836, which has been cut off`.

**Cause.** PostgreSQL empties the files that a transaction has made as soon as it has written the record of its rollback, which it does not flush. If a checkpoint had passed during that transaction, the file has a least length. A crash then takes the record back, replay asks for the file's length, and nothing in the WAL explains why that is zero. A switch does all of this in a row: it writes a checkpoint, ends the transactions that have made relations, and stops PostgreSQL at once.

We had suspected the length that `bounds.LearnLength` keeps during a build. That is cleared by every record which shortens a file, and is not saved. The run that showed the fault was not repeated, so it is the message and the circumstances that tie it to this cause.

**Fix.** The search for short files knew of such leftovers, and asks the catalog. The guard could not, since replay waits for it. So until a member leads, the guard leaves the length of a file to that search if the search has already found it short. The file's pages keep their bounds, so none that is lost can be read meanwhile.

Saving which transaction has made each file was rejected. The record of a file's creation often has no transaction id, and the first writer may be a subtransaction that ends sooner.

**Test.** `TestRollbackThatACrashTakesBackRaisesNoAlarm` in `internal/shard/postgres` failed with that message.
