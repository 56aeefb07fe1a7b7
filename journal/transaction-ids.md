# Transaction ids: which are used up, and how they stay secret and stopped

Three faults showed in 0.1.0. Every Query or Execute used up an id, so JDBC's unasked look-up of a type took the id that the client had noted, and a committed payment read as `aborted`. A gateway numbered its sessions in a row, so any role could work out another's id and stop its commit. And a fence was purged with the outcomes, after which an idle session renewed the fenced id and committed under it.

## Which transactions use one up

| Rule | Fault |
| --- | --- |
| Those that got an outcome row | A client cannot predict it. `nextval` takes an xid once in 32 calls, and a failed write has no row. |
| Those whose plan may take an xid | asyncpg's look-up of types calls `set_config`, and an ORM draws from a sequence before it inserts. Both would take the noted id. |
| Those with `BEGIN`, a write or `transaction_id()` (chosen) | Readers that lock rows or draw values still commit, and need a key for that. |

Such readers run under *unlisted* numbers, the upper half of the session's series. They start under one if the whole transaction is known by then. In a Query the later statements can be looked at. `SET search_path` or `PREPARE` in between may still turn one into a write, and the transaction is then retried silently under the announced id. In the extended protocol the rest may not have arrived, so such a transaction starts under the announced id. Its attempts' numbers go on counting, so that no shard sees one attempt twice.

At first it then used the id up if it got an outcome row, as `nextval` and `FOR UPDATE` do. A silent retry under an unlisted number cannot mend that, since a Flush has shown the rows. Nor can a rollback in place of the commit, since a drawn value must be on two disks. But nothing durable holds the id before the request that prepares or commits, and every request carries it. So a reader is renamed just before its commit.

A write that runs unlisted reads as `aborted`, so every way to write must be seen in the plan. A test of 21 ways in seven framings covers that. Reading the planner showed two that were missed: a policy's function, and a domain's check. The test also found that such a check ran on any shard while no table was distributed, so that its write to a plain table was lost.

A client that pipelines and then loses its connection predicts from what it sent. If a skipped `INSERT` did not count, the next batch would commit under the id of the failed one. So messages that are dropped after an error are still read, and text that cannot be planned is judged by its keywords.

## Secrecy

Making the 64-bit session number random leaves 33 secret bits, since 31 are the pid, and a cluster with 10⁹ logins a day would see a collision about once in 40 days. A hashed pid mends only the first. Starting the number at a random value would break clients that read it into 32 bits. The `seq` column has 23 bits to spare above a 40-bit number, so these extend the series' name to 87 random bits, 56 of them secret. Rows and ids of 0.1.0 are the case in which they are zero, and need no migration.

## Fences

A session cannot change its series: a driver does not read the announcement while idle, and would look up the old key of a transaction that committed under the new. Carrying fences forward at each renewal would need a write on every shard for every idle session. So a fence is simply kept for a year longer than an outcome, and a session ends after a year. A fence is one short row a shard, and only a lookup that answers `aborted` makes one.

For the same reason a client's spelling may be older than the retention while its commit is new. The lookup now goes by the row's own age.

## Later faults

An id that [a driver's resend](bugs/reprepare-pays-twice.md), [a deadline](bugs/deadline-id-reused.md), [a pooler](bugs/pgbouncer-session-stale-id.md) or [a day's idleness](bugs/idle-connection-id-expired.md) had parted from its request each has its own entry.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Transaction ids

The parameter status `sluice.transaction_id` holds the id of the open transaction or, while the session is idle, the next id. So a client knows the id before it sends a transaction. `SELECT sluice.transaction_id()` gives the same.

A connection's first answer brings its id. The greeting has none, because a pooler repeats one greeting to all its clients. A direct client saves that round trip with `sluice.greeting_id=on` in its startup message, such as `options='-c sluice.greeting_id=on'`. A gateway with `--greeting-id` makes that the default.

```sql
SELECT sluice.transaction_outcome('5be0c3a10000002f-41d07a9c0e17d3a4b5f608-17');  -- on any gateway: committed, aborted or expired
```

- The number at the end goes up by one with each transaction that has a `BEGIN`, a writing statement or a call of `sluice.transaction_id()`. A pipeline's later ids are therefore known too. A statement or a whole transaction counts even if it fails, or is skipped after an error.
- Writing statements are `INSERT`, `UPDATE`, `DELETE`, `MERGE`, `COPY FROM`, `NOTIFY`, `CALL`, `DO`, schema changes, and queries that call a function which may write.
- A writing statement also counts if a cancel request stops it while it is prepared.
- After "cached plan must not change result type" outside a block, JDBC and asyncpg silently prepare and send the statement again. If the next transaction repeats the refused one with the same values, it commits under both ids. It gets 40001 once if another session has asked about the first id, or if the gateway cannot tell: with over 64 KiB of parameters, or one whose type has changed and that is neither a number nor a string, or may have been rounded to an integer.
- Other statements use up no id, so a query that a driver or pool sends unasked cannot shift it.
- A block that only read is `aborted`, unless it called `sluice.transaction_id()`.
- Asking about a running or unused id, even an expired one, stops it from committing for good, so treat ids as secrets. They cannot be guessed: 56 bits of the middle part are known only to the session.
- The first part names the cluster, and says when the id expires. Another cluster's id reads `expired`, since its rows may have come by a dump. A session renews it between transactions, after a 24th of the retention, and announces that. The old and the new spelling name the same transaction, and the retention counts from its first statement.

Views and logs show a transaction that uses up no id under a number above 549,755,813,888.
