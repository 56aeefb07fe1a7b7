# A copy and the position before it missed commits

**Found by** a model that followed Debezium's statements.

**How it showed.** A consumer began a transaction, read the catalog, asked for `pg_current_wal_lsn()`, copied its tables and streamed from that position. Beside 31 inserts a second, 8 of 8 copies lost 1 to 5 rows.

**Cause.** The position was the latest, and the copy had the transaction's older snapshot. PostgreSQL's default reads after the position.

**Fix.** A transaction with a snapshot gets the position of that snapshot. The log is in the order of commits and each transaction's size is known, so that is the log's end as the snapshot shows it, plus the changes that it shows to be waiting. One survey at that snapshot gives both. A transaction that has seen nothing and has no branch renews its snapshot, so a client that only polls the position sees it grow. `IDENTIFY_SYSTEM` follows the same rule. A slot's creation already got 40001 there, since it locks the log's end.

**A sibling.** In views and stored code the three functions gave a position in shard 0's own WAL, from which a stream skips everything. The planner now knows which code asks, and the gateway tells the position with the session's other values. The node's own statements on clients' backends call the real functions under other names.

**Rejected.**

- Moving the snapshot up to the position, by the lock rule. A query of the catalog proves nothing of what it reads, so beside any writer such a consumer would get 40001 each time.
- The log's end as the snapshot shows it, alone. That loses nothing, but is up to 2 s older than the transaction, so a wait for a subscriber could end early.
- A table from timestamps to positions. Every round would pay for it.

**Cost.** One more survey, only if something published has committed since the snapshot. A wait for a subscriber must not take its position from an old transaction.

**Tests.** `position_test.go` in `test/feed`.
