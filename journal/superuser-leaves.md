# A function that runs as the superuser is a leaf

## The problem

Sluice's functions on a shard need the superuser for its catalogs and its own tables. Release 0.6.0 closed four ways by which a user's code ran beneath them, one by one. A model testing rights then found more within an hour: [a cursor](bugs/replaced-cursor-runs-as-superuser.md), [a column's name](bugs/renamed-column-runs-cast-as-superuser.md), [a search path](bugs/move-lends-movers-role.md) and [a type](bugs/altered-type-passes-for-sluice.md). Each was a privileged function that planned, parsed or fetched something by a name, or went on after the owner's code.

## The rule

Such a function runs fixed statements on Sluice's own tables and the catalogs. It finds nothing by a name that a session can influence, and trusts no type. A statement on a user's table runs as its owner, in one of three ways.

| Way | For | What the owner's code may leave behind |
| --- | --- | --- |
| `pg_sluice.as_owner` | Moves, fills of keys, spelling rows | Nothing: it is a security-restricted operation. |
| `pg_sluice.write_as_owner` | Evicting and storing a row that changes shards | What its triggers could, but it fails if the search path has changed or [another row was written](bugs/moving-row-turns-others-triggers-off.md). |
| `pg_sluice.delegate` | Checks and actions of foreign keys | What it can in PostgreSQL's own. Nothing runs after it. |

The first plan was one restricted way for all. But PostgreSQL lets no trigger be deferred in such an operation, and the last two must defer the guard of the notes, and users' keys.

## How to get a restricted operation

SQL has no statement for it. These are the callers of `SECURITY_RESTRICTED_OPERATION` in PostgreSQL's source that evaluate an expression.

| Way | Result |
| --- | --- |
| `CREATE MATERIALIZED VIEW` | `sluice.run_as_owner` does so within DDL. It writes catalogs and files for each call, and takes no parameters. |
| `REFRESH`, `REINDEX`, `ANALYZE` or `brin_summarize_range` on a small table | Each takes a lock that conflicts with itself, so all callers would wait for each other. Not built. |
| `bt_index_check` on a table with one row, whose index's predicate does the work | It takes a reader's lock, and writes nothing. Chosen. |

The last needs `amcheck`, which comes with `dblink`. Settings are put back when it ends, so a cursor carries the result. `as_owner` fails if the predicate was not evaluated.

## What was looked at

Reading all privileged functions, and the nodes' own connections, gave three more holes: [the superuser's search path](bugs/feed-calls-overload-as-superuser.md), [other owners' offers](bugs/owner-reaches-anothers-offer.md) and a forged `sluice.pass`. A twin has no policies, but only its table's owner can read it, who could as well turn them off.

`TestEveryFunctionOfTheSuperusersIsALeaf` follows the calls, and fails on a `FETCH`, a built statement other than a listed command, a call of a user's code or a missing search path, unless it has the reason. `TestCodeRunsOnlyAsItsOwnerInEveryKindOfWork` and `TestCodeInEveryPlaceRunsOnlyAsItsOwner` log the role in fourteen places. The first two catch planted bugs. None of them sees the SQL that is written in Go, other than by running it.

## Cost

Milliseconds for one statement through a gateway, on two unreplicated shards that had three processors of a busy machine. The two programs took turns. Each figure is the median, with the best after it, of 200 runs for one row and of two to four for many.

| Statement | 0.6.0 | Now | Why |
| --- | --- | --- | --- |
| Insert of one child, with a foreign key across shards | 8.3, 4.6 | 8.9, 4.3 | |
| The same for 50,000 | 2,930, 2,510 | 2,820, 2,760 | Pages in a table |
| Insert of one child, with a deferrable key | 8.6, 4.4 | 8.9, 4.2 | |
| The same for 10,000 | 674, 630 | 812, 711 | The seal of the columns |
| Update that moves one row | 18.7, 11.6 | 20.6, 13.2 | Arrivals in a table, and a restricted operation |
| The same for 10,000 | 659, 609 | 784, 767 | |
| 50,000 values from a sequence | 452, 351 | 577, 395 | The seal of the run |
| `SET ROLE` | 0.2, 0.1 | 0.7, 0.4 | It asks a shard |

The import was not timed. It now forms each row once more on the old server.
