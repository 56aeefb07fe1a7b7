# Changing a row's shard key

## The problem

An update of a shard key was planned as a `DELETE` and an `INSERT`, and so was refused wherever anything could tell: a trigger, a policy, a foreign key to the table, partitions, or a role that may only update. A natural schema has one of those on nearly every table. Upserts, `MERGE` and cascades could not move a row at all.

## Options

| Option | Verdict |
| --- | --- |
| Go on with `DELETE` and `INSERT`, and imitate the triggers and cascades | It would copy much of PostgreSQL's executor. |
| Carry the row first, and update it on its new shard | Its parents and unique keys are there, but its children are not. And the new key must be known before the statement runs. |
| **Update it where it is, and carry it afterwards** | Chosen. Every way to write is covered at once, and cascades take the children along. It replaced the older plan. |

## The new parent is on another shard

PostgreSQL would check the row's foreign key on the old shard, and miss the parent.

| Option | Verdict |
| --- | --- |
| A condition on PostgreSQL's own trigger | Every update of such a table would parse and plan it. |
| Disable the trigger within the transaction | That locks a row of the catalog, so two moves that share nothing would conflict. |
| **Delete the row before that trigger fires** | Chosen. PostgreSQL skips the check for a row that has gone, and still runs the cascades. The hidden trigger is for `UPDATE OF` the key, so other updates never evaluate it. |

On the new shard the row must fire its foreign keys, deferred if they are, and none of the user's triggers. The replica role turns both off. Checking from the gateway would have needed its own record of what is deferred. Switching the role back and forth from triggers' conditions depends on the order of their names, and drops all plans for each row. So each foreign key has a second trigger, with PostgreSQL's function, that fires only for replicas.

## Who may move a row

A row that is evicted and never fetched cannot be committed, but the transaction would read without it until then. So a shard evicts only for a statement that has a mark in its text. A setting would have taken a statement before each part.

## What went wrong

- **A row's text is not the row.** `xml` loses its declaration, and reading a domain runs its checks. The existing scripts found both. The old shard now keeps the row's own bytes, and the gateway supplies the SQL that prints and reads it, from the code that it uses for gathered values.
- **An arriving row makes notes for its global keys.** The first version took notes only from the statement's own shards. The guard at the commit refused it, so nothing wrong was stored.
- **A lock misses a row that moves meanwhile.** A parent's deletion could have passed over a moving child, and a new child could have missed a moving parent. Where a foreign key's lock finds nothing, it now looks once more at one snapshot of all shards.
- **`DISABLE TRIGGER ALL`** needs a superuser if a table has any hidden trigger. It now means `USER`, unless PostgreSQL would have denied it too.

## Limits

- A row that also changes partitions fires no trigger for `UPDATE`. Catching it would take one for every insert, or a `BEFORE` trigger, which makes every update lock its row first. So that is refused.
- `NO ACTION` is checked before the rows arrive. It fails if another row of the same statement takes over the old key from another shard.
- The rows of one owner arrive in one statement. A cycle of foreign keys between two owners' tables must be deferred.

## Keeping the backend's plans

Moving one row costs [eight times](global-keys.md#all-features-side-by-side) an update of another column. My guess was `session_replication_role`: each change of it drops all the backend's plans, and a move changes it four times. [A variant](variants/moves-keep-plans.patch) leaves it alone for tables without triggers, and forces generic plans. PostgreSQL's time for a move was 14.7 and 15.0 ms before, and 17.6 and 15.0 ms after, on crowded cores. So it was dropped.

By `pg_stat_user_functions` the time is spread over a dozen functions, of which none has a fifth. A real gain needs fewer round trips, and statements that are not built anew for each move.
