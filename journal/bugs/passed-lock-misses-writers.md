# A LOCK that was passed as text, and rolled back, missed the table's writers

**Found by** a model fixing [locks that code gives up](function-lock-misses-its-holder.md), by reading.

**How it showed.** A function ran its argument, `LOCK events`, counted the sales and had a handler roll the lock back. The count lacked the sale of a transaction that had written `events`. It went the same way if dynamic SQL called a function that has the lock, or the handler. Only a cluster without spread tables runs such code.

**Cause.** The node lists locks when the statement has ended. For those that are gone by then it went by the bodies of the functions that the statement names.

**Fix.** Where a body does not show its command, a guard looks at the text as it runs. Around a `LOCK` or `TRUNCATE` it sends two notices, the second with the backend's locks. If that one never comes, the statement counts as locking all tables. And dynamic SQL claims what any function could lock and give up.

The first version had only one notice, which counted as all tables if any function of the schema could have caught it. A plain `run('LOCK spare')` then restarted for a stranger's write.

At first an `EXECUTE` that starts with another statement's word got no guard, so a `LOCK` that an argument appended was not seen. Now only one that quotes all its values goes without, or one that starts as DDL. A `DO` block with a handler in the text could take a row's lock and roll it back, which sold a seat twice. It now sends a first notice without a second, and so counts as locking everything.

**Cost.** A match of a regular expression for each such `EXECUTE`, and a reading of the lock table for each lock. On a busy machine 10,000 such inserts took 96 ms in place of 89, and 10,000 such locks 2.2 s. With a handler, dynamic SQL at `REPEATABLE READ` can restart for a writer of any table that some function names in `LOCK` or `TRUNCATE`.

**Test.** `TestLocksInTextThatCodeIsGiven` and `TestARowLockThatAPassedBlockGivesUp` in `test/lockrule`.
