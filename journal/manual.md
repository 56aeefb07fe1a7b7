# What belongs in the manual?

## The problem

At 6a0b8132, `docs/` had 58,000 words and the changelog 14,200. Each fix had added its case to a page, in the code's own words, such as *turn*, *exposed* and *straggler*, and each order to keep the manual short had been met by compressing sentences. A review found that the pages listed cases more than they taught. Refusals stood in eight pages, 40 known issues had no test, and the pages' links into the journal made every release pack it. Only four SQL blocks were run by any test.

## Options

| Option | Verdict |
| --- | --- |
| Compress further | That is how the prose had become unreadable. |
| Keep every case, in an appendix | Most are mechanisms that no user can act on, such as the thresholds of admission. They change with each tuning, and nothing checks them. |
| Generate the refusals from the code's hints | A hint is written for one statement that has just failed. It does not say which statements fail. |
| **Teach on each page, keep what a user acts on, and move the rest here** | Chosen. |

A sentence stayed if it changes what a user writes, configures or checks. The mechanisms and older figures are in each topic's entry, under "The details at 6a0b8132". They are not kept up to date.

Rare refusals were merged into their kind, since the error's hint names the exact case. The changelog keeps every upgrade step and break, but only the fixes that may have left wrong data. All are in [bugs](bugs).

| Words, by `wc -w` | Before | At b47fa4ba |
| --- | --- | --- |
| `docs/` | 58,000 | 35,500 |
| The five longest pages on single topics: schema, failover, transactions, sql, guarantees | 23,100 | 7,600 |
| The changelog | 14,200 | 4,400 |

## Running the examples

The examples share `examples/tickets.sql`, so that a reader can paste them too. psql runs them, since they use `\copy` and `\gset`. The script keeps the page's line numbers, so an error points into the page.

A cluster for each page took 193 s on three crowded cores. One cluster, whose schema `public` is dropped between pages, took 100 s.

## The known issues without a test

Those that need only SQL were tried on three shards. Seventeen showed, and are pinned in `test/known`, with one more that the manual had called a difference. One had been fixed meanwhile, and one [did not show](bugs/any-ddl-ends-transaction-with-temp-table.md). An exclusion constraint turned out to fail early only while it is deferred, and not whenever it is deferrable.

Three slow paths still showed, in one run each on a crowded machine, and have no test, since a test may assert no time:

| Statement | Time |
| --- | --- |
| Deleting 500 rows whose deferred trigger deletes a child | 2.9 s |
| Inserting 5,000 rows whose trigger has `LOCK` | 2.6 s, against 0.4 s with a query in its place |
| Inserting 100 rows whose trigger reads `pg_stat_activity`, with one session | 0.35 s |

One try of `updated-parent-restarts-child`, with a snapshot 2,300 commits old, did not restart. It [had shown](conflicts.md#what-is-not-exact) in 6 of 167 pairs, so it stays. The others need overload, a sequence of faults or an earlier release, and were not tried.
