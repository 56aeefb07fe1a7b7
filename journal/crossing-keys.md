# Foreign keys across shards

## The problem

An order has a buyer and a listing, and can lie with only one of them. A marketplace's schema could place 2 of its 12 tables, mostly for such keys. With them it places all, but for its triggers that use other shards.

## Decisions

### Where the check happens

| Option | Verdict |
| --- | --- |
| A stub for each child on its parent's shard, under a real foreign key | PostgreSQL does the locking, and a parent's deletion asks one shard. But each child writes a second row, the stubs have users' types and must follow every `ALTER`, a split must move them with their parents, and placing a table means building them. |
| Hidden probe tables, so that PostgreSQL's own triggers do the queries | They would show in `\d` as referring tables. |
| **The queries that PostgreSQL runs, sent by the gateway** | Chosen. Nothing is stored, so a key that starts or stops crossing shards only swaps triggers, and tables can be placed in any order. The price is that a parent's deletion asks every shard. |

PostgreSQL looks for children with the latest snapshot, which a branch on an imported one cannot do. The lock rule stands in: a child's `FOR KEY SHARE` is told to the parent's shard as `Refers`, so whoever then removes the parent must see that commit or restart. The search is therefore a statement of its own, and never `Blind`.

`FOR KEY SHARE` lets a row's shard key change. If the key refers to a global one, the lock is therefore claimed for all keys of the shard. That restarts more than it must.

### What counts as a violation

A child has the value and no parent does, at the time of the check. With that rule a note may be outdated, as it is after a deferred insert whose row was deleted again, and nothing has to be netted. A miss costs a second search, but is nearly always an error anyway.

### Silencing PostgreSQL's triggers

| Option | Verdict |
| --- | --- |
| Disable them | psql lists disabled internal triggers. |
| Swap their function | `ATTACH` and `DETACH PARTITION` look for them by it. |
| **Give them the condition `false`** | Chosen. The node tree is copied from a column's default. |

### Deferring

Keeping deferred values in the gateway would need its own `SET CONSTRAINTS`, a limit, and would lose the shard's guard. The hidden trigger carries the user's constraint instead, and the gateway sends `SET CONSTRAINTS ALL IMMEDIATE` before the commit. If it did not, the trigger would fire at the commit, and the guard would refuse its note.

### Whose rights

A plain `SELECT` as the superuser would not do even for a check: planning evaluates the functions in a table's partial indexes. Each owner has a `SECURITY DEFINER` copy of one function, in a schema that no role may use.

An action's `AFTER` triggers fire inside that function, so as the owner. Before 18 PostgreSQL fires them as the session's role. With the session's search path, a role that may only delete parents could plant a function for the owner's trigger to call. It gets the owner's path instead.

An owner under `FORCE ROW LEVEL SECURITY` would not see all rows, and nothing outside PostgreSQL's own triggers lifts that cheaply. It is refused.

### Actions wait for the last page of notes

`SET id = id + 1` gives notes from 1 to 2 and from 2 to 3. Applied page by page, a child could follow both. And a trigger that an action fires could fetch from the open cursor of notes. So actions are held, up to 64 MiB.

## What went wrong

- **An upgrade left pending keys unwatched.** Earlier releases refused writes under a key between a plain and a distributed table. It now counted as crossing shards, so the refusal went, but only DDL made its triggers. A parent's deletion then left orphans. Reading the upgrade found it, and `TestAnUpgradeEnforcesAKeyThatWasPending` shows it.
- **A child that moves** is deleted and inserted, and so makes a note although no referring column is set. The planner did not expect one, which the guard would have turned into 0A000.

## What is checked

`test/sql` compares actions, deferral and DDL with PostgreSQL, and `test/differential` generates them. `test/globalkeys` races parents with children. `sluice verify` counts orphans in snapshots under faults, with a child that takes no lock as its planted bug.

## What comes next

- A partitioned parent. A row that changes partition fires the delete trigger, which PostgreSQL's own code tells from a deletion.
- Actions that move a child, once a row with triggers and children can change its shard key.
- Actions inside stored code, and catching a violation there, once code can call back to the gateway.
- `ATTACH PARTITION` and `ALTER COLUMN TYPE` on loaded tables. Each shard checks the key against its own rows there, and has to be kept from it.
- One round trip for all of a statement's keys. Each takes its own today.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Foreign keys

| Foreign key from | to distributed | to reference | to plain |
| --- | --- | --- | --- |
| distributed | on each shard if it pairs the two shard keys, and else across shards | on each shard | across shards |
| reference | no | on each shard | pending |
| plain | across shards | on shard 0 | on shard 0 |

A key **across shards** needs no declaration. It may have any action, be deferred, be part of a circle, or refer to its own table or to a global key. So you can create tables and keys first, and place them one at a time, in any order.

- A new child locks its parent on that one's shard. Deleting a parent, or changing its key, asks every shard for children, unless the key has the child's shard key. Index the referring columns, as on PostgreSQL.
- Checks and actions run when the client's statement or a call ends, after all its triggers and functions. If what those read has changed by the commit of the last holder of a parent's or child's lock, the transaction restarts. A parent's `AFTER` trigger adds children by a call, so that actions spare them.
- They have PostgreSQL's order: row by row, each row's keys by their age, and then what those set off. Parents on several shards count in the order of their keys' values. After 32 changes between checks and actions, the remaining rows go key by key. Keys within a shard run with the statement or action that sets them off. A check still counts the children that they have deleted ahead of it, but their own checks can come too early.
- An action runs as the owner of the referring table, as in PostgreSQL. Unless the session's role has that owner's rights, its triggers get the owner's search path.
- Before PostgreSQL 18, its `AFTER` triggers fire as the statement's role. If that is another, and they do more than compute and notify, it needs the right to read and change all referring rows, and that table's `BEFORE` triggers and checks may only compute: they may not use tables, your functions or the role. Otherwise the statement gets 0A000: make the triggers' functions `SECURITY DEFINER`.
- One statement can set off the actions for about 300,000 parents. More give 54000. So can as many children that cascade within a shard and also refer across shards, or 1.5 million of their far parents.
- At `REPEATABLE READ`, removing a parent may get 40001 because of a concurrent child of another parent. That takes a parent with the same shard key or, if the key refers to a global key, on the same shard.
- To check a valid key's rows again, drop it and add it in one `ALTER TABLE`. To list orphans, use `SELECT c.* FROM child c WHERE c.parent IS NOT NULL AND NOT EXISTS (SELECT FROM parent p WHERE p.id = c.parent)`.
- `ALTER COLUMN TYPE` keeps a key at either end. A statement that only changes integer types does not check the rows again, and keeps the entries of global keys on plain columns.
- `ADD FOREIGN KEY` and `VALIDATE CONSTRAINT` lock the parents that they find. The first may rewrite both tables, as a new global key does.

| Refused for a key across shards | Instead |
| --- | --- |
| A partitioned parent, `MATCH FULL` on several columns, `FORCE ROW LEVEL SECURITY` on either table, or `SET DEFAULT` with a default that calls a function | Pair the shard keys, or make the parent a reference table. |
| Columns that are enums, or of types that cannot be shard keys or are of different kinds, such as `date` and `timestamptz` | Give both the same type. |
| A declared function that may set off an action or catch a violation; an `AFTER` trigger on the parent that reads the child, or has a transition table and adds both; a child's trigger with transition tables, if an action fires it | Send the statement from the client, or use `NO ACTION`. |
| Checking existing rows in `ATTACH PARTITION`, in a function or by `EXECUTE`; `ALTER COLUMN TYPE` in a `DO` block, or with a partitioned child | Drop the key, and add it in a statement of its own. For a partitioned table, name it and the referenced columns. |

*Pending* lets you place a reference table before the one that it refers to. The statement that leads to it gives a warning, and until then writes that need the key checked are refused. You cannot add a pending key to a table that is a reference table already.

For a key that each shard checks, `SET DEFAULT` is refused as an action, and so is any action that would change a shard key, but for a cascade from another.
