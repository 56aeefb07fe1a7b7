# Unique keys without the shard key

## The problem

A ticket marketplace that had grown on one PostgreSQL could place only two of its twelve tables. Nearly all had `id bigserial PRIMARY KEY`, and several a unique email, token or barcode. With the shard key added to each, a listing could be sold twice. Commits are atomic across shards, so a lookup table for such a key can be exact.

Without its foreign keys and triggers, that schema now places eleven. The twelfth has an exclusion constraint.

## Decisions

### Who learns what a statement changed

| Option | Verdict |
| --- | --- |
| The planner adds `RETURNING` | It misses cascades, triggers, functions and `COPY`, needs the right to read, and has no old values before PostgreSQL 18. |
| A trigger's body | Each row queues an event, and stands in the way of later DDL until it fires. |
| **A call in a trigger's `WHEN`, which returns false** | Chosen. It runs as the row changes, as the writing role, and needs no right to its function's schema. |

Notes go into a table, so savepoints and exception blocks undo them. The gateway takes them with an ordinary statement, so neither the wire nor the shard's core knows of keys. The attempt has one new flag, `Followed`. `More` would have put a one-shard autocommit statement at `REPEATABLE READ`.

A transaction cannot clean up its own dead rows, so with notes keyed by xid alone each statement would read all earlier ones. They are keyed by round as well. That was a count at first, which a savepoint rolled back, so that a repeated bulk write was quadratic. It now comes from the clock, and only its cost depends on that. Four runs of 3,000 inserts in one transaction took 7.4, 6.1, 6.6 and 7.3 s.

### What an entry is

| Option | Verdict |
| --- | --- |
| The values, under a copy of the user's constraint | It covers every type, and exclusion. But the hidden table then depends on users' types, domains' checks would run as its owner, and it has to follow every `ALTER`. |
| Digests of all keys in one table | `TRUNCATE` and `DROP` become deletions, which an old snapshot leaves incomplete. |
| **A table of digests for each key** | Chosen. An entry is 24 bytes of data whatever the key. A type needs a spelling that is the same for equal values. |

128 bits of SHA-256 decide equality. A collision would reject a sound row, and could not admit a duplicate. The price is random inserts, even for a serial key. Each entry also has the hash of its row's shard key. Nothing reads that yet, but lookups and upserts will, and adding it later would rebuild every key.

A key's id is a digest of its definition without names. So the gateway needs no rule for each kind of DDL: an id that has gone is dropped, and one without its four triggers is built. `TRUNCATE` disables one of those. Comparing files was the first idea, but PostgreSQL truncates in place a table that the same transaction has made.

### When a duplicate is found

At the statement's end, by the net change, with all releases before any claim. Replaying notes shard by shard would be an order that PostgreSQL might take, but it rejects `SET id = id - 1` and a row that moves to a lower shard. The net change never rejects what PostgreSQL accepts. It does accept a swap between shards.

Code therefore cannot meet such a duplicate itself. `ON CONFLICT` and handlers that cover 23505 are refused when they are planned. Refusing only when the other row lies elsewhere was considered, but would pass in development and fail in production.

A value is also a lock, so the next statement sees its last holder's commit. The same statement's own triggers do not, if that holder was on another shard.

### The guard

A check in the node's commit would cost every transaction. A deferred trigger on the notes costs only those that have any, and PostgreSQL fires it for `PREPARE` too. Only a round's first note queues it. `SET CONSTRAINTS ALL IMMEDIATE` would fire it early, so each round defers it by name, and if a function forces it, it queues itself again.

### Strays

After a split, a half's index still has the other half's rows. A value that is freed on one half and reused on the other met its stray, and got a false 23505.

| Option | Verdict |
| --- | --- |
| Writes wait for the deletion | That stops the table for as long as a `DELETE` of half the shard. |
| A `BEFORE` trigger deletes the stray | It cannot see generated columns, plans users' expressions as the superuser, and races the deletion. |
| **`indimmediate` is off until the deletion ends** | Chosen. PostgreSQL then leaves the check to a trigger that does not exist, and the entries find all duplicates. |

## What went wrong

- **Printed SQL does not always read back.** The triggers are made from the index's text. `IS DISTINCT FROM`, `NULLIF`, a simple `CASE` and row comparisons print no operator's schema, so `citext` came back as `text`, and a tester stored a duplicate. Those are refused. Splicing in the index's own node tree would close this for good, and lift the refusal of constants that hold domains.
- **Unique no longer implies the shard key.** A write in two steps found its rows again by primary key, and so changed a stray too. It now matches the shard key as well. `GROUP BY` such a key was not known to keep groups on one shard.
- **Hidden tables in a closed schema** broke the usual query for sizes over `pg_tables`, in every cluster. Only functions are there now.
- **Entries counted as locks of the user's table.** Any `DELETE ... WHERE id = 2` then seemed to free them all, and restarted unrelated inserts.
- **Event triggers** ran for each hidden command. Without them, truncating 300 partitions fell from 94 s to 43 s, against 2 s with no global key, on an overloaded machine. The rest of that cost of a build is not explained. `TRUNCATE` now only empties the entries.
- **All keys were claimed at once.** Two inserts with the same values in two keys deadlocked in 39 of 500 races. Each key now takes its own round trip.
- **A build made its DDL concern every table**, and restarted transactions that never used this one.

## Figures

Four unreplicated shards and one client shared four cores of an overloaded machine, so take these as ratios. They are CPU time of all nodes, in three alternating runs of 2,000 statements. Nothing has been tuned.

| ms | Key with the shard key | Global key |
| --- | --- | --- |
| Insert | 0.58, 0.57, 0.69 | 2.06, 2.65, 2.48 |
| Delete | 0.70, 0.64, 0.69 | 2.63, 2.67, 2.15 |
| Update of another column | 0.70, 0.72, 0.66 | 0.91, 0.86, 0.90 |
| Read with the shard key | 0.39, 0.29, 0.27 | 0.35, 0.31, 0.30 |
| Read by id alone | 1.06, 0.85, 1.06 | 0.80, 0.74, 0.94 |

`COPY` of a million rows took 3.5 µs a row without, and 63 with. Two million took 61, and under `GOGC=50` the gateway's peak grew by 9 MB.

The aim for an insert is twice the cost, and it is four times. In likely order of gain: send `take_key_notes` in the write's own batch; let the commit travel with the entries; give each key prepared statements in place of `EXECUTE`; and make `note` cheaper, which sets four settings and probes the index for each row.

## Known gaps

- At `REPEATABLE READ` a new key rewrites its table, to see rows that the snapshot lacks. PostgreSQL refuses that if the table is the type of another's column. Autocommit works.
- `GROUP BY` a global primary key is refused if its table has a `json` column and is gathered for a join, since all its columns are then grouped by.
- Building or dropping keys is slow with many partitions. For 300 empty ones on an overloaded machine, placing took 23 s, and `DROP` 14 s against 0.5 s. Profile `watch_key` and `forget_key` first: each key is a statement of its own.

## What comes next

1. **Lookups.** A first step reads the entry's owner, and a dispatch like `Narrow` goes to that shard. The entry's read needs a snapshot, with the table's bit and the digest's hash as its `Access`. Writes by such a key gain most: today they claim all keys on all shards.
2. **`ON CONFLICT`.** Evaluate the rows first, as for a `Deal`. Deal each to its entry's owner if it has one, and else to its own shard. If the check then finds a duplicate, or a claim whose owner belongs elsewhere, roll back to a savepoint and deal again. Never lock the entry before the row, since `DELETE` takes them the other way round. **An index that is not immediate cannot arbitrate**, and one that is would update a stray and lose the write. So on a half with strays these must wait, or evict. `plan.setKeys` also assumes that the row in conflict has the new row's shard key.
3. **Concurrent builds.** Watch first, and fill in batches under `FOR SHARE`. A release already passes over a missing entry. The fill must tell its own row's entry from a duplicate with the same shard key, which the local index has ruled out.
4. **Exclusion constraints.** Spread by the digest of the parts that are compared for equality, and give that key's table typed columns for the rest.
5. **Users' functions in an index.** Put their bodies into the key's id, so that replacing one rebuilds it.
6. **Foreign keys** can use the same notes, guard and end of statement. A cascade makes new notes, so `Check` must then loop until none are left.

`sluice verify` does not race for such keys yet. `test/globalkeys` does, through failovers, a split and DDL, and then compares every entry with the rows.
