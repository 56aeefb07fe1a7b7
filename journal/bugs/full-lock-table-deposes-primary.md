# Full lock table deposes primary

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** A transaction that fills a shard's lock table, as with hundreds of thousands of advisory locks, fails other sessions' statements, and the primary is replaced.

**Cause.** PostgreSQL's lock table is shared, and the node's own commits need it too.

**Fix.** None yet. The proposal: count each transaction's advisory locks, and refuse those past a share.

**Test.** None yet, since it takes load or a race.
