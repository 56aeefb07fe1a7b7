# Making a cluster whole after an accepted loss

`sluice accept-loss` puts one shard back in time while the others stay. The first fix [gave all shards one version](bugs/accepted-loss-leaves-cluster-broken.md), and named the objects that differed. That left much that answered wrongly, or let later commits break promises:

| Lost on one shard | What followed |
| --- | --- |
| DDL | A missing column, another type under the same name, an old function or right |
| A write to a reference table | Answers that depend on the shard |
| A global key's entries, or their rows | Duplicates were admitted, and free values refused |
| A parent | A dump did not restore |
| A split | A model that tested the operator's tools counted 326 and 474 of 400 rows |

## The schema

| Option | Outcome |
| --- | --- |
| Refuse what differs, and no more | Sound, but one lost migration leaves the operator to repair each table by hand. |
| Write DDL from a comparison of the catalogs | That is `pg_dump` again, with renamings that no comparison can tell from a drop. Not built. |
| Take the other shards back | A dropped column cannot come back, and their later commits may rest on the change. |
| Run the client's statement again through the gateway | It needs the other shards as they were. |
| **Log what the shards ran, run that again, and then compare** | Chosen. It covers every kind of object in one place, and need not be right, since the comparison decides. |

Each shard logs what the shards *other than 0* ran, in the round trip that ends the statement. That is the shape without the rows: an empty table for `CREATE TABLE AS`, and the repeated commands for a block. The rows were in the lost commits anyway. Three things are added or changed. A concurrent build is logged as a plain one. A change of placement ends by deleting the rows that other shards took. A password gives way to its verifier, and an application's own settings are left out.

Redoing must never destroy what came later, and four rules see to that:

- The shard serves no client until all is done. It used to serve at once, all but sequences.
- The mending ends each log with a mark that nothing is redone past. So a second loss repeats no old `TRUNCATE`.
- After a failure it goes on only if the statement failed on rows. Anything else may have been a renaming, and a later `DROP` would mean another table.
- Rows are deleted only if no other shard is behind, since that one may have lost its copy of them.

A split is not logged. The longest layout shows which are missing, and whose they were. The parent's core hears of strays only from the split's seal, which we had overlooked: the first version waited for ever. It now begins a new term.

The comparison goes by names, with two digests for each relation. If only its restrictions differ, those are dropped everywhere. The usual case is `SET NOT NULL` after an `UPDATE` that was lost. Any other relation that differs is marked in its description, and the planner refuses whatever reaches it. DDL still works on it, and a gateway lifts the mark once the shards agree.

## The rows

Reference tables are copied from a shard without a loss, global keys are built anew, and foreign keys across shards or to a reference table are checked. Nothing deletes a row to satisfy a key. An orphan makes its key `NOT VALID`, which PostgreSQL's tools understand. A duplicate has no such state, so its table takes only deletions until a `REINDEX` succeeds. Deleting the duplicate on the shard with the loss looks safe, but its lost commit may only have changed the value.

## What the drawn losses found

`TestDrawnLosses` interleaves the lives of seven tables under clients and a feed, and draws the two moments. It found that the comparison called an enum different whenever any table's constraints were: it looked for the checks of element type 0. The mark was lifted three seconds later, so the test had passed, and only its log showed it. It now fails on any difference.

That captures for the feed carry the schema's version in their ids was found by reading. They are made anew.

## What a model found by testing it

- **Redoing destroyed what the member held.** We had guarded later commits, and not earlier ones. A migration that copies a column and then drops it had its `DROP` redone without its `UPDATE`. An entry now lists the tables and columns that it empties, and is skipped if the shard has a value there. Keeping a copy aside would leave the table in use, but silently without those values, and needs room that a shard may lack.
- Splits were redone first, and so deleted rows by a placement that a lost statement had ended. They now come last.
- A key to a reference table failed on the shard's old copy, and was dropped everywhere. It is now tried again after the copying.
- An export on a sound shard kept the mending waiting, since every published table got new triggers. Only those whose ids differ do now. A table with a global key still waits for its readers.
- A table that was alike and could not be copied was reviewed every three seconds, which restarted every slow statement. A review now needs a change in the comparison, and equal copies are left alone.

## Cost

Each statement of DDL inserts one row of about 450 bytes on each shard, in a round trip that it made anyway. That took 16 to 21 µs in PostgreSQL, beside 65 ms for a whole statement on four shards of a crowded machine. A cluster of one shard logs nothing. Planning looks at one flag for each relation, and running a statement at one on the shard.

After a loss, the shard is away until every table with a key across shards has been read. Reading only what the lost commits touched would need those commits.

## What is left

Functions, types, roles and schemas that stay different are named and not refused (`lost-ddl-leaves-rights-different`). Bodies follow shard 0's, and a table differs if its columns' types do. A lost renaming that cannot be redone goes unnoticed if it swapped two tables of one shape. A partitioned table's foreign key cannot be `NOT VALID` before PostgreSQL 18, so its orphans still stop a dump's restore.
