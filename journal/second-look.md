# A second look at the SQL layer

After [classes](classes.md) and [exact rewrites](exact-rewrites.md), the layer was checked afresh in three ways: the known cases again, about 900 new statements, written one by one, against a plain PostgreSQL, and a wider generator.

## What the hand-written statements found

Bodies held up: 30 ways to smuggle another key into a function were all refused. So did gathered values and rights on tables. The faults were where nobody had thought of a *place*, not of a rule.

| Place | Fault |
| --- | --- |
| An error's context | `log_parameter_max_length_on_error` is open to every role, and quoted a step's parameters: gathered rows of columns that the role may not read. The token is a parameter too. |
| DDL | `'now'` was refused in defaults, but frozen by each shard in views, checks, bounds, generated columns and arguments' defaults. |
| A subquery that only raises a notice | It ran on every shard. |
| The check of a view's rights | It went to any shard, and failed there while a materialized view was being filled. |
| `hashenum`, `array_send` | They are pure, yet show a shard's object ids. The copies of a reference table diverged. |
| `now()` | A user's own, first in the search path, was replaced by the gateway's. |

Cutting the parameters out of errors at the node was the first idea, and is not enough: `GET DIAGNOSTICS ... PG_CONTEXT` hands the same text to a function in the same step. So the setting is refused, and the cut remains for dynamic SQL.

## The clock, by casts after all

[Classes](classes.md#what-stayed-open) rejected casts in `pg_cast`, because `date(t)` would stop being a cast. A function named like its type keeps that syntax working. For `date` it would also make `date($1)` take its parameter as text, so `date` stays out; it can only be wrong at midnight. The other four types now read the transaction's time in views, bodies and arrays, with no rewriting. PL/pgSQL's assignments would need the cast to be an assignment cast, and then `INSERT` would accept text that PostgreSQL rejects. They stayed open, as did views that were stored before the upgrade, until the [guards](conversions.md).

Later the plainest assignments were closed from the other side: where the declarations show that the value is text and the variable or result a time, the body gets a cast. Refusing was no option, since `at := doc ->> 'at'` is ordinary. Ranges got casts too, which go through `bpchar` because `range_in` cannot be called by name. The price is that `daterange($1)` works, where PostgreSQL finds no such function. `SELECT INTO` and fields of rows stayed open until [conversions](conversions.md).

For DDL we do not predict which constants are times. Shard 0 runs the statement, and is asked whether any new definition now holds its own clock's second.

## Sorted locks on a join

A Claim returns the rows that it locks, and a join has several rows for one version. Naming a result by all its tables' versions would return a row twice once an unlocked partner changed. So the Claim only takes the locks, in order, and the query then runs as before and waits for nothing. That costs a second run of the join.

## Column grants

A spelled-out default needs the right to its column. For `now()` the shard is told the time instead, now on reference tables too. A `serial` or random shard key has to travel in the statement. A hidden view with its owner's rights could carry it, but would change whose policies apply and stand in the way of DDL. It was not built, and such a role is refused.

## The generator

`TestGuardedStatements` runs the old generator's statements as a role with random table and column rights, among random policies, triggers and views' owners. A tenth call writing functions, and three in a hundred wait for a second session. After each write it compares the tables and every copy. A statement that waited may also give the answer of one that began just after the commit.

On 388c4e5 it found 32 differences in 3,140 statements: calls past a `LIMIT`, merged calls, subqueries never reached, a function that saw a write in `WITH`, and a wait on a reference row.

It also caught a fix of ours within 25,000 statements. An unused `WITH` query was gathered, and so needed rights that PostgreSQL does not check. Leaving it in place made the last step look as if it read a distributed table, and all shards answered. It is now emptied instead. The generator also found that a gathered view, beside a collation, needed the right to all its columns. It sets aside a denial for a table that PostgreSQL's plan does not have.

On the new code, before those two fixes, 96,481 statements on 4 shards gave 10 differences, all of those two kinds. About 3% were refused. The machine was overloaded, and a million did not fit the time; [that came later](million.md).

DDL in one session made another's `READ COMMITTED` statements of several steps fail with 40001, though it concerned other tables. That is still so, and the generator keeps the two apart.

## A third look, after the guards

Someone who had written none of it ran about 2,000 new statements on a cluster of three shards that had been split twice, beside plain PostgreSQL and, for stored code, 388c4e5. Unequal ranges made no difference anywhere, nor did 700 random joins to subqueries with `LIMIT`, or a dump and restore. The faults were of three kinds.

**A cast is not an assignment.** Rows that are computed before they are sent get a cast to their columns' types. A table of 90 values for 31 columns, through six such plans, found where the two differ.

| Value | PostgreSQL | Sluice gave |
| --- | --- | --- |
| `'3'` for `interval day` | 3 days | 0, since it was read as seconds and then cut |
| `ROW(1, 'abcd')` with a field of `varchar(3)` | 22001 | `abc` |
| `'N-' \|\| nextval(...)`, too long, as a default in `COPY` | 22001 | the first characters, and so duplicates |
| `interval '-1' day` in a prepared statement, after `SET timezone` | -1 day | 0 |

**A guess that is safe for one use is not for another.** All variables and columns of one name counted as one. That is right for "may this be a time?", but a declaration's guard then treated the variable as a time, and replaced the word `today` in a text. A target now has its own declaration, and where its type is still in doubt the guard refuses. Likewise one role's column grant had turned off the numbering of rows for all roles, and the session's `statement_timeout` hid the one that a function had just set.

**The guards' slow path was the usual one.** Prose often has `now` in it. For 40,000 such rows, in one run each on a busy machine:

| | 388c4e5 | Before | After |
| --- | --- | --- | --- |
| `v := ROW(...)` in a function | 36 ms | 2,263 ms | 248 ms |
| `jsonb_populate_record` | 39 ms | 2,721 ms | 187 ms |
| `jsonb_to_record` with a time | 31 ms | 545 ms | 723 ms, its path unchanged |

The catalog is now asked only if some field starts as a time would. A weekday or a common zone may come first, as in `Monday today`.

**Numbering.** A role that may not name its `serial` column cannot be sent values. Refusing its inserts of several rows was the cheap way, but leaving out `id` is the usual reason for a column grant. So each run of rows on one shard is a statement of its own, and the next waits for it. That is a round trip for nearly every row with random keys, and was not timed. It is refused where something could tell the statements apart, such as an `AFTER` trigger. A lone row is now evaluated in the order of the table's columns, as PostgreSQL does; `INSERT (c, k, b)` had swapped two draws.

**Other DateStyles.** An insert's own times travel in ISO style, in a second program that only such sessions get. A guarded `INTO` passes if its text prints again as itself and no other moment does: Moscow kept `MSK` when its clocks went back in 2014. Under `German, MDY` a date prints day first and is read month first, so that is refused.

What stays open:

- If a role may not name a column, and one row has both its default and a written `nextval`, the default draws last.
- A shard reads `now` from its own clock if XML tags break the word up; if it follows a digit with no space; or, in a row or a document for `jsonb_populate_record`, after a zone's abbreviation other than the commonest.
- A guarded `INTO` goes by way of text, so an interval that is negative or has 24 hours or more is refused for a `time`, and so is the time `24:00`. A guarded `FOREACH` fails at a NULL row unless its array is a variable.
- Refusals that 388c4e5 did not have: a time argument that may be text, for a cursor that is opened by an alias or with its block's label; an ordered `INSERT ... SELECT` from a distributed table with a time and a `serial` under a `DateStyle` other than ISO; and those that the changelog lists.
- At `READ COMMITTED` a volatile function that only reads keeps the snapshot of a cursor, or of a query of several steps, where PostgreSQL takes one for each query.
- An error about bad input shows the text with the time in place of `now`.
