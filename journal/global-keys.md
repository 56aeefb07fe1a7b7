# Unique keys without the shard key

## The problem

A ticket marketplace that had grown on one PostgreSQL could place only two of its twelve tables. Nearly all had `id bigserial PRIMARY KEY`, and several a unique email, token or barcode. With the shard key added to each, a listing could be sold twice. Commits are atomic across shards, so a lookup table for such a key can be exact.

[Foreign keys](crossing-keys.md) have an entry of their own.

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

128 bits of SHA-256 decide equality. A collision would reject a sound row, and could not admit a duplicate. The price is random inserts, even for a serial key. Each entry also has the hash of its row's shard key. Lookups and upserts read that.

A key's id is a digest of its definition without names. So the gateway needs no rule for each kind of DDL: an id that has gone is dropped, and one without its four triggers is built. `TRUNCATE` disables one of those. Comparing files was the first idea, but PostgreSQL truncates in place a table that the same transaction has made.

### When a duplicate is found

At the statement's end, by the net change, with all releases before any claim. Replaying notes shard by shard would be an order that PostgreSQL might take, but it rejects `SET id = id - 1` and a row that moves to a lower shard. The net change never rejects what PostgreSQL accepts. It did accept a swap between shards, so the shards' sequences must now [merge into a valid one](bugs/swap-stops-subscriber.md).

Code therefore cannot meet such a duplicate itself. Its `ON CONFLICT` and handlers that cover 23505 are refused when they are planned. Refusing only when the other row lies elsewhere was considered, but would pass in development and fail in production.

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

### Lookups

The gateway computes the digest itself, and asks every shard if it cannot be sure of a value's spelling.

| Option at `READ COMMITTED` | Verdict |
| --- | --- |
| Entry and row at one snapshot | A write must announce its shards before the first step, so it would hold back commits on all of them. Kept for reads with aggregates or joins. |
| Trust the entry | A row that moves in between is missed. |
| **Two snapshots, and a second look at the entry if no row was found** | Chosen. The key is unique, so a row that is found is the one. The entry's `xmin` shows a row that has moved away and back. |

With two snapshots the row's shard key is only likely, so the statement claims all keys of that one shard. Tables with policies get no lookup: the shard on which a statement runs would tell of a hidden row.

### ON CONFLICT

| Option | Verdict |
| --- | --- |
| Insert, and on a duplicate roll back and send the row elsewhere | Triggers and sequences run twice, and the first try can fail for reasons that a conflict would have spared it. |
| Read the entry, then send the row | Two upserts of a new value both insert, and one must restart. |
| Lock the entry, so that the row stays | It deadlocks with `DELETE`, which takes the row first, and makes `DO NOTHING` block deleters. |
| **Reserve the entry with `DO NOTHING`, and else read its owner** | Chosen. Upserts of one value queue there. The entry is [deleted again at once](bugs/upsert-with-handler-meets-itself.md), and its row claims it as any other. |

If the row in conflict has gone meanwhile, the new one would be stored on the wrong shard. The note rejects it before any foreign key or `AFTER` trigger sees it, and the attempt restarts. Where that would happen every time, as when `SET` moves the row, the gateway refuses instead.

An index that lets strays pass cannot arbitrate, and one that does not would update a stray and lose the write. So an upsert waits for a split's deletion. Evicting the stray would spare that, and is not built.

### Concurrent builds

The key is watched first, and filled in ranges of pages under `FOR SHARE`. A scan by page misses a row that an update takes to a page already done, and that update makes no note if it keeps the value. So while a key is filling, a fifth trigger notes every update. Counting that as a claim was my first version, and was wrong on paper: an update and a delete in one statement cancel out, and leave the entry. It now counts only if nothing releases the value later. A release also names its owner, since an unfilled row may share its value with a new one.

### Deferrable keys and exclusion constraints

A deferrable key's triggers are tied to the user's constraint, so `SET CONSTRAINTS` and savepoints work with no state in the gateway. Their notes are made when they fire, by the superuser, so only plain columns are allowed.

For exclusion, locking the equal parts and searching all shards would make all bookings of a room wait for each other. Entries with range columns under their own constraint wait only for overlaps. The digest is repeated as an `inet`, which PostgreSQL's own GiST can compare, so the hidden table depends on no extension.

## What went wrong

- **Printed SQL does not always read back.** The triggers are made from the index's text. `IS DISTINCT FROM`, `NULLIF`, a simple `CASE` and row comparisons print no operator's schema, so `citext` came back as `text`, and a tester stored a duplicate. Those are refused. Splicing in the index's own node tree would close this for good, and lift the refusal of constants that hold domains.
- **Unique no longer implies the shard key.** A write in two steps found its rows again by primary key, and so changed a stray too. It now matches the shard key as well. `GROUP BY` such a key was not known to keep groups on one shard.
- **Hidden tables in a closed schema** broke the usual query for sizes over `pg_tables`, in every cluster. Only functions are there now.
- **Entries counted as locks of the user's table.** Any `DELETE ... WHERE id = 2` then seemed to free them all, and restarted unrelated inserts.
- **Event triggers** ran for each hidden command. Without them, truncating 300 partitions fell from 94 s to 43 s, against 2 s with no global key, on an overloaded machine. The rest of that cost of a build is not explained. `TRUNCATE` now only empties the entries.
- **The reaper crashed its gateway** when it ended the key of a builder that had died. It had never run DDL before, and has neither a statement nor a catalog.
- **All keys were claimed at once.** Two inserts with the same values in two keys deadlocked in 39 of 500 races. Each key now takes its own round trip.
- **A build made its DDL concern every table**, and restarted transactions that never used this one.

## Figures

Four unreplicated shards and four `pgbench` clients shared three cores of a busy machine, so take these as ratios. They are CPU time of all nodes in µs, in three alternating runs of 1,000 to 6,000 statements.

| | Keys with the shard key | Global key | Foreign key across shards |
| --- | --- | --- | --- |
| Insert | 515, 585, 460 | 1,650, 2,630, 1,860 | 2,490, 3,640, 2,720 |
| Read | 185, 193, 170 | 773, 837, 790 | |
| Update of another column | 565, 490, 595 | 1,990, 2,220, 2,190 | |
| A row of a `COPY` of 100,000, one run | 3.3 | 37 | 31 |

The aims were twice the cost for an insert and 2.5 times for a lookup. Both are missed. Before any tuning, one run gave 4.6 times for the insert, 7.9 for the read and 10 for `COPY`. The read gained from two changes that were measured together: privileged reads may share a backend with other quick ones, and each key has functions that keep their plans, in place of `EXECUTE`. Making a note with one statement in place of two gained nothing that showed above the noise.

A profile is flat, and much of it is waking processes. An insert is five requests and a commit in two phases, where a plain one is one request. In likely order of gain:

1. Send `take_key_notes` in the write's own batch, and let the commit travel with the last claim.
2. Give foreign keys functions that keep their plans. Their queries pass through `EXECUTE` twice.
3. Remember owners in the gateway. A row that is found proves the guess, so a repeated lookup would take one trip.
4. For `COPY`, note a statement's rows at once, from a transition table.

With 2 million rows and `GOGC=50`, a `COPY` grew the gateway's peak by 9 MB.

### All features side by side

Those reads and updates had [a bug](bugs/lookup-asked-all-shards.md) in them. These are from 2fdbfe19, in the same setting with eight clients and prepared statements. The load average was over 300, which about doubles all times. Keys are uniform in 20,000. A run has 200 to 4,000 transactions.

| Transaction | µs without the feature | µs with it |
| --- | --- | --- |
| `SELECT` by `(k, id)`, or by `id` | 276, 249, 235 | 598, 550, 459 |
| `UPDATE`, likewise | 1,030, 805, 830 | 2,219, 1,782, 1,794 |
| `INSERT`; the primary key is `(k, id)`, or `id` | 775, 1,120, 925 | 3,663, 3,075, 4,176 |
| `INSERT` with a foreign key to another table's shard key | the same | 5,134, 3,667, 5,450 |
| `INSERT` of two rows with different keys, and no feature | the same | 1,900, 1,550, 2,240 |
| `INSERT` whose trigger inserts under its own key, or another | 1,281, 806, 1,374 | 5,534, 4,166, 6,551 |
| A read and an update, at `REPEATABLE READ` or `SERIALIZABLE` | 1,450, 1,175, 1,425 | 1,491, 1,324, 1,850 |
| `UPDATE ... WHERE k IN (n, -n)` of `v`, or `SET k = -k` | 2,863, 3,062, 2,738 | 26,250, 24,100, 22,800 |
| A row of a `COPY` of 200,000 with a global key, or a foreign key (at ed59babb) | 3 | 40, or 29 |
| A row of an `UPDATE` of 100,000 shard keys (at ed59babb) | 3 | 50 |
| A row of an `INSERT` with that trigger: 50,000 local, 3,000 calling | 69 | 1,502 |
| A row of such an `UPDATE` | 74 | 236 |

The lookup now meets its aim. The insert cannot in this design: two plain rows on two shards already cost about twice one row, before any note is made or taken.

## Known gaps

- At `REPEATABLE READ`, once there is a snapshot, a new key rewrites its table, to see rows that the snapshot lacks. PostgreSQL refuses that if the table is the type of another's column. Autocommit works.
- `GROUP BY` a global primary key is refused if its table has a `json` column and is gathered for a join, since all its columns are then grouped by.
- Building or dropping keys is slow with many partitions. For 300 empty ones on an overloaded machine, placing took 23 s, and `DROP` 14 s against 0.5 s. Profile `watch_key` and `forget_key` first: each key is a statement of its own.

## What comes next

1. **Lookups** by lists, by expressions such as `lower(email)`, and in the steps of a join. Each partition's entries for a digest lie on one shard, so partitioned tables need only one more function.
2. **`ON CONFLICT`** on partitioned tables needs the row's partition before it is sent. In stored code it needs calls from a shard back to the gateway.
3. **Users' functions in an index.** Put their bodies into the key's id, so that replacing one rebuilds it.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Global keys

A primary key, unique index or exclusion constraint that leaves the shard key out is a **global key**. It holds across the cluster, and needs no declaration.

```sql
CREATE TABLE orders (id bigserial PRIMARY KEY, buyer bigint, token uuid UNIQUE);
SELECT create_distributed_table('orders', 'buyer');
```

It may be partial or deferrable, have expressions or be on a partitioned table. Its values may have any type that a shard key may, or be a float, a time, an interval, `jsonb`, `money`, a bit string, a network address, a built-in range, or an array of integers, text, `uuid` or `boolean`. An exclusion constraint may compare those with `=`, and built-in ranges with `&&`. Choosing shard keys has the costs.

- Each value has a hidden entry, usually on another shard than its row. So a statement that may change one, or a row's shard key, takes a further round trip, and another for each key, and commits on several shards. In a pipeline it runs by itself.
- A duplicate on another shard is found when the statement ends. By then its triggers and functions have run, and any other error of its rows comes first. If what they read has changed by the commit of the value's last holder, the transaction restarts. The error names no line of a `COPY`.
- As in PostgreSQL, rows cannot swap values unless the key is `DEFERRABLE`, and on one shard a row can take another's value only after that one has changed. Values can pass between shards in the order of each shard's rows or, unless the table is published, from higher to lower. One statement can replace about 4 million values, or pass 800,000 on. More give 54000.
- `REINDEX` makes the entries anew from the rows, and gives 23505 if those have a duplicate. Meanwhile readers and writers of the table wait. `REINDEX CONCURRENTLY` leaves the entries alone. Late in a transaction `REINDEX` may do so too, and then warns.
- The statement's rows wait for that check in the gateway's buffers, and count toward their limits.
- A new key reads the whole table while writers wait, and so does an `ALTER TABLE` that rewrites it or changes the type of a key's column. In a `REPEATABLE READ` transaction that has a snapshot already, a new key also rewrites the table twice. So begin with the DDL if the table is large, or is the type of another's column.
- `CREATE UNIQUE INDEX CONCURRENTLY` lets writers go on, except that at its start and its end it waits for the open ones, and holds up new ones meanwhile. It locks a few thousand rows at a time. A split or a rewrite of the table gives it 40001.
- It may call your own immutable functions, whose bodies must give the schema of any other object of yours. Replacing one makes the entries anew, as for a new key.
- As with a foreign key, `DISABLE TRIGGER ALL` fails. Use `DISABLE TRIGGER USER`.

**Lookups.** From three shards on, a query, `UPDATE` or `DELETE` that gives one value for each column of the key asks two: the entry's and the row's. That covers joins on the shard key, and a partial index whose tests of bare columns, such as `deleted_at IS NULL`, the statement repeats. Every shard is asked for a list of values, a cursor, an expression, a deferrable key, a partitioned table or one with policies. At `READ COMMITTED`, a lookup that races with a move of its row is retried, or gets 40001.

**`ON CONFLICT`** sends each row to the shard of the one in conflict. Its rows are gathered first, within the limit for that. If another transaction deletes that row at the same moment, the statement is retried, or gets 40001. On the two halves of a split it waits for the deletion. `BEFORE INSERT` triggers that fire on that other shard use distributed tables by calls. If one cannot call, an upsert that meets another shard's row is refused.

| Refused for a global key | Instead |
| --- | --- |
| `ON CONFLICT` in a declared function, through a view or on a table that has subpartitions or is partitioned by an expression; on a deferrable key or an exclusion constraint; if a trigger or an expression sets one of the key's columns | Name a key that has the shard key, or handle 23505. |
| A declared function that may store a value in it, and catches `unique_violation`, `exclusion_violation` or `OTHERS` | Do not declare it. |
| `IS DISTINCT FROM`, `NULLIF` or `CASE x WHEN`, in an index that compares `citext` | Write the comparison with `=`. |
| A nondeterministic collation, a function that takes a `timestamptz` or uses more than its arguments, another operator, or `DEFERRABLE` with an expression or a predicate | Add the shard key. |
