# Rewrites that nobody can tell from the statement

A million generated statements agreed with PostgreSQL, and then about twenty that were written one by one did not. The generator had one role, no side effects and one session. Each rewrite had been argued correct for the *rows* of a pure query, and for nothing else. So we went through them again with four questions: whose rights, how many calls, which names, and what happens after a wait.

Only the chosen designs were built. The others were reasoned about. Times are from a machine that was busy, at a load of 10 to 80 on 32 cores.

## Rights

Most steps use the statement's tables as the statement does, and need no care. Those that do not are a move (DELETE and INSERT for an UPDATE), a row-by-row write (SELECT FOR UPDATE for a DELETE), a claim (system columns) and a view that is taken apart. They can err both ways.

**Too few checks.** We did not want a model of PostgreSQL's privileges in Go. `EXPLAIN` of the client's own text starts the executor, which checks everything, and runs nothing. It costs a round trip for each run of such a Program. It is not cached, because parameters can fold a subquery away, and its checks with it.

**Too many.** Turning a step's 42501 into 0A000 was the first idea, and the session did that for views by matching the message. It cannot tell the rewrite's error from a true one, and the transaction has failed by then. Now a Program lists the rights that it borrows, one query asks for them once for each role and schema version, and a role that lacks any gets a Program planned without them.

### A role that has only the view

| Option | Verdict |
| --- | --- |
| Read the view itself on each shard, and combine | Needs no privilege, but serves only sums, counts and extremes whose groups all show. No `avg`, `HAVING` or join. |
| Run the step on a backend of the owner's | Cannot see the transaction's own writes, and `current_user` is wrong. |
| A hidden view of each table, owned by the owner | Its dependencies get in the way of the user's `ALTER` and `DROP`. |
| One superuser function that reads raw columns | Planning a scan folds the constants in index expressions, so a table's owner could run code as the superuser. |
| A copy of one such function for each owner | Chosen. |

The copy takes the node's token and a plain `SELECT columns FROM table`. All else in the view stays in the step, and runs as the caller, as functions in views do. The price is that no condition reaches the table's indexes, so it is used only for a role that needs it.

This made an old flaw dangerous. A view's text is read again under the caller's search path, so a caller's `count(text)` would have been handed the hidden rows. Names in a definition are now qualified whenever the path has a rival. `USING`, `NULLIF`, `IS DISTINCT FROM`, `IN` and `CASE` cannot be qualified, and are refused then.

## Side effects

A step runs to its end, while PostgreSQL pulls rows. A writing function may therefore go into an earlier step only if the statement surely needs all of that subquery's rows. Otherwise the subquery stays in the last step, over gathered tables, where it is lazy again; that serves `nextval`. A function that needs its key's shard has nowhere to go, and is refused.

We let a claim serve `SELECT pay(k) ... LIMIT 2 FOR UPDATE` at first. It looped until the gather limit: the function made a new version of each row, which the claim took for a new candidate.

A write in `WITH` used to be compared with the rest by table name. Now each side has a footprint: what it changes through heirs, cascades and triggers, and what its code and policies use. Cascades go by kind and column, which is what lets two plain updates of a parent and a child through. The stricter rule would have refused the commonest case, a row and its children under one key, so an `INSERT` in `WITH` now pins the keys that it returns, and that statement runs whole on one shard.

## Waits

After a wait at READ COMMITTED, PostgreSQL keeps a row's join partners but runs its subqueries again. So only subqueries lose the narrowing of gathered rows, and only at that level. A guard that raises 40001 when the row's new value is not among those gathered would have kept the narrowing. But PostgreSQL may test it after the subquery has already failed the row, and that order cannot be forced without losing semi-joins.

Running a locking query on every copy of a reference table fails for `LIMIT`, `SKIP LOCKED` and joins, where copies choose different rows. The query now runs once, and its rows are locked everywhere by primary key. A join would take its own shard's copy first, so it looks once without locks and queues on shard 0. READ COMMITTED writers queue there too.

`ORDER BY ... FOR UPDATE` became a claim that locks one run of a shard's rows at a time. Trying all shards at once with `SKIP LOCKED` would be faster, but it holds later rows while it waits for an earlier one, which is the deadlock itself.

## Long statements

A `UNION` of 900 point reads took 42 s and 4 GiB, since each level was planned as a statement of its own.

| Change | Time for it |
| --- | --- |
| The chain is walked once, and a query's tables are a range of one list | 3.0 s, for 900 steps |
| `UNION` is `DISTINCT` over `UNION ALL` | 0.5 s and 80 MiB, for one |

Other set operations still take a step for each operand, so a Program may have 500. A test compares what planning allocates for 100 and for 400 parts.

## Without statistics

Two plans need to know a size, and both now find out by trying. A read that has gathered too much has changed nothing, so it can start again.

A join first takes any condition on another table for selective, and fetches only what matches. If that table gives more than 256 KiB, the old plan runs. Asking `EXPLAIN` for estimates was the alternative; they are poor just after a load, and a plan is shared by all values of its parameters.

Groups beyond the gather limit are sorted by a hash on each shard, merged, and cut into pieces of 8 MiB between hashes. A piece is then like a shard of a table with that key, so the planner's own strategies finish the query. Spilling would have needed aggregates in Go. One pass for each range of the hash would scan the table dozens of times.

| 20 million rows, 10 million uuids, 4 shards | Time |
| --- | --- |
| `count(DISTINCT buyer)` | 39 s |
| the three top buyers | 59 s |

The gateway's peak, with the loading and the first attempts, was 283 MiB. The pieces are reduced one after another on one backend, which is the next thing to change.
