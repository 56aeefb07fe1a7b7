# Triggers ran before the locks of keys across shards

**Found by** a model testing isolation, and one checking what the manual admits.

**How it showed.** An insert waited for its parent's lock, or for a value of a global key, and committed although its trigger had missed the holder's commit.

**Cause.** Those locks are taken after the statement's code has run, and nothing looked at the code's reads again.

**Fix.** The gateway lists what that code has read, also by calls. The steps for keys and actions answer with their locks' last holder, which the WAL settles as for other locks. If that is later than what the code has seen, the shards check its reads, and a change restarts the transaction at every level.

The first version restarted after every such holder, and held a call's keys against its caller's earlier reads. The generated table showed that as a needless 40001.

**Test.** `TestTakersInCodeAndThroughKeys` and `TestLocksOfKeysAcrossShards` in `test/lockrule`.

**Cost.** A round trip after such a holder. If it has changed what the code read, a `READ COMMITTED` transaction gets 40001 where PostgreSQL only waits.

**Still open.** A model testing this fix found two needless restarts. The reads of `BEFORE` triggers count, although PostgreSQL runs those before the lock too. And whoever frees any range of an exclusion constraint counts as a holder. Both are kept, since the old bug stored wrong rows, but for the commonest case.

That is a plain `INSERT` at `READ COMMITTED` into an unpartitioned table with no global key and no `AFTER` trigger, whose code writes nothing. PostgreSQL runs all that code before it locks any parent, so its reads are not checked. `TestABeforeTriggerThatReadsItsLockedParent` has it, and shows what is open with an `UPDATE`.
