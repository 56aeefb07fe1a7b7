# Indexes and paths in a move

**The problem.** A [twin](twins.md) needs the table's indexes, and future global keys need their values. Both were got by printing expressions and parsing them again under the path `pg_catalog`. That built [another index](bugs/move-rebuilds-indexes-from-text.md), lost [entries](bugs/key-function-loses-its-search-path.md), and kept ordinary tables from moving. Nothing compared the twin with the table before its files were dropped.

## Copying an index

Only the last option was built. The others fell to a reading of PostgreSQL's source.

| Option | Verdict |
| --- | --- |
| The printed text, under a better path | A simple `CASE` has no operator in its text, under any path. |
| `LIKE ... INCLUDING INDEXES` | It copies trees, but refuses whole rows, closes the gaps of dropped columns, and folds the expressions as the new table's owner, which is still the superuser. |
| Make a stand-in index, and overwrite its trees | A backend reloads only the flags of an index that its transaction has made. A move within a block would fill it by the old definition. |
| Insert the catalog rows, sharing a stand-in's file until `REINDEX` | The commit would close one file twice. |
| **Insert the catalog rows, and take over a stand-in's file** | Chosen. The stand-in is marked as partitioned, so its drop removes no file. No name is looked up, and no code runs. |

A whole row needs no conversion, as we had thought it would. The executor checks only that the columns agree.

## Two paths in one statement

A key's printed expression is right only under `pg_catalog`. Under another path, a user's `concat(text)` would win over the built-in one. But the bodies of its functions need the writers' path, and the planner inlines those.

| Option | Verdict |
| --- | --- |
| The writers' path throughout | Another role's overloads would run as the owner. |
| Store the parsed expression in a view or function | The superuser would parse it, at a time when its names may mean other types. Filling a key concurrently must also change no catalog. |
| Refuse functions without `SET search_path` | That is nearly all of them. |
| **Change the path between parsing and planning** | Chosen. The planner folds an immutable call in an outer condition before it looks into a subquery with `OFFSET 0`. |

The writers' path is a guess, as it is for PostgreSQL's own `REINDEX`: the client's path if it has the owner's rights, and that of the owner's sessions. From version 17 on, `REINDEX` always runs under `pg_catalog`. So an index that calls users' code is built while the twin is empty, and the inserts fill it.

One case is left. On 17 and later, a move inside a block keeps an SQL function as that early build inlined it, under `pg_catalog`. PostgreSQL's own rewrites do the same there.

## Comparing before the swap

A scan under the lock would make the pause grow with the table. But in any snapshot, some of a table's pages, less the log's entries for them, equal what the twins were given from there. So both sides are counted and hashed in pieces of 16 MB, beside the writers, once the move has first caught up. Each later change must find its row. The swap itself checks that the copy has ended and that the log is empty.

The hashes are of the rows' texts, since their bytes differ between shards. Global keys' entries are not compared.

## Figures

`create_distributed_table_concurrently` on two shards and three cores of a crowded machine, one run each, in seconds:

| Table | 0.6.0 | Now | What is new |
| --- | --- | --- | --- |
| 1,000 rows | 1.26 | 1.24 | |
| 300,000 rows | 3.48 | 4.46 | The comparison |
| The same, with an index on a PL/pgSQL function | 3.43 | 5.30 | That index is also filled row by row. |

Neither is done under the lock.
