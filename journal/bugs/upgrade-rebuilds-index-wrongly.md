# An index was rebuilt under guessed settings, and missed rows

**Found by** a model testing the operator's tools.

**How it showed.** An application had an index on a function that it had declared `IMMUTABLE`, and that was so only under the application's own settings: it took the date of a `timestamptz`, or called a function that two schemas had. After the upgrade from 388c4e5, a query through that index found none of 100 rows. A failover onto other collation libraries did the same.

**Cause.** The node rebuilt the index in UTC, and under [a guess at the search path](upgrade-reindex-search-path.md). PostgreSQL gives such a function no guarantee, but neither does it rebuild an index that nobody asked it to.

**Fix.** A better guess cannot be right: JDBC sends its own time zone, and many applications set their path in each session. So an index that calls a user's function is now rebuilt only if the guess cannot matter. `sluice.require_same_for_all` checks that in two ways.

| Check | Finds |
| --- | --- |
| It reads the words of the function, and of all that it may call. | A question about the session, such as `current_setting`. An unqualified name that two users' schemas have, or one schema outside the guessed path. |
| It computes the index's values for all rows twice, 13 hours behind UTC and 15 ahead, in two styles of dates, intervals and bytes, and the second time with only `pg_catalog` in the path if that works. | Casts, which no word shows, and overloads of PostgreSQL's own functions. |

What happens to another index depends on why the node rebuilds. The first start after 388c4e5 does so only as a precaution, so it leaves the index as it is, and names it in the log. It now does that too if the function fails, which used to cost a sound index. If a library is known to have changed, the index is marked invalid until a client runs `REINDEX` under its own settings. The check of a partition's rows had the same flaw, and could have kept every member from serving: it now counts as not done.

| Not built | Why |
| --- | --- |
| Trying the function under each schema in turn | That would run any tenant's function of the same name with the owner's rights. |
| Comparing the old index with the new | A difference does not say whether the library or the guess is at fault, and only a B-tree can be read entry by entry. |

**Limits.** A name that the function puts together as it runs is not seen, nor a dependence on `lc_monetary`, `lc_numeric` or `lc_time`.

**Cost.** Such an index's table is read twice more. After a change of libraries, an index may be given up only because a variable has the name of something in two schemas.

**Test.** `TestNoIndexIsRebuiltUnderGuessedSettings` in `test/upgrade`, which got 0 rows for 100 from both releases' clusters. `TestWhatDependsOnTheSessionIsNotComputedInItsPlace` in `internal/shard/postgres` has the other kinds, and the partition.

## The proof was given up

Those limits were wrong answers, and not the only ones: a function that asked whether a time was before 4 at night said no in both of the zones that were tried. In Tokyo its index then found none of 100 rows. No list of settings to try can close that. So a node now rebuilds **no** index that calls a function in SQL or a procedural language. The precaution leaves it as it is, and a change of libraries marks it invalid until a client runs `REINDEX`.

The price is that harmless functions lose their indexes too, and that a unique one refuses writes meanwhile. It is paid only when a member with other libraries has to lead.

`require_same_for_all` remains for partitions. There it stores nothing, and only chooses between refusing to serve and a warning. Without it, either a function that depends on the time zone would keep every member from serving, or rows that really are misplaced would be served.

What clients see of such an index is in [its own entry](unrebuilt-index-shows-shard-zeros-state.md).
