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
