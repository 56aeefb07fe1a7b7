# How to lock the rows of a join across shards?

## The problem

Django, Sequelize and TypeORM lock a row together with its related rows, and add a `LIMIT` of their own. Queues claim jobs through a join, or beside `NOT EXISTS`. Sluice refused all of these, but for an inner join of two tables without order or limit. Their users cannot rewrite the SQL.

PostgreSQL joins by the snapshot, and then locks each joined row's parts in turn until the `LIMIT` is reached. If one has changed, it evaluates the join again on the new versions. No shard can do that when the parts lie on several.

## Options

| Option | Outcome |
| --- | --- |
| Each table's gathering step locks what it gathers | This was the special case for two tables. A step must then find exactly the rows that the whole query returns, which rules out a third table, `LIMIT` and `SKIP LOCKED`. Deleted. |
| Extend `Claim`, whose lock step runs the query again on its candidates | That step needs all joined rows on one shard, on a snapshot that it shares with other steps. At `READ COMMITTED` it would hold back commits while it waits. Not built. |
| Lock, and then always run the query again | Right, but twice the work when nothing has changed, which is nearly always. Not built. |
| **Run it without locks, lock each table's rows by name, and compare their versions** | Built, as `JoinLock`. |

The query gets each locked table's shard key, unique key, `ctid` and `xmin` as further columns, and is planned like any read. So it has every join method, and volatile conditions are evaluated once. A lock step needs no snapshot: it finds rows by key, and says whether each has the listed version. If all have, the list is PostgreSQL's answer. If not, the statement starts over, which equals one that began later.

- **Rows are found by key, not by `ctid`.** By `ctid`, a row that is updated every millisecond would be gone each time. By key the first round gets its lock, and so the second finds it unchanged.
- **`SKIP LOCKED` goes by version.** A job that another worker has finished meanwhile is then not locked for nothing, and no second list is needed.
- **`FOR KEY SHARE` lets a row change while it is locked,** so versions might never agree. A lock that is older than the list counts as enough.
- **A changed row keeps its place under the `LIMIT`** until the next list. Otherwise a later row would be locked in its stead, and then not returned.
- **Whether an outer join's table can be locked** is decided by PostgreSQL's planner, after it has made inner joins of what it can. So it is asked, by `EXPLAIN`.
- **Sequelize locks a subquery that has a `LIMIT`** from outside. PostgreSQL takes those locks within the subquery, and the clause is moved there.

`Claim` stays for one table. Its lists hold only keys, where this stage would fetch 32 spare jobs with their payloads from each shard.

## What differs from PostgreSQL

If a row's join column changes while it is waited for, PostgreSQL drops the row, and Sluice returns it with its new partner. A row that was locked for an earlier list and is not in the last stays locked. PostgreSQL too keeps the lock of a row that fails its second check.

`TestJoinsLockTheRowsThatPostgreSQLDoes` compares 26 queries at two levels with PostgreSQL: their answers, and which rows of each table another session can then lock in a strong and a weak mode.
