# A loop that was left early ran its query's functions for all rows

Found by models that checked the manual's promises and what it admitted.

**How it showed.** `FOR job IN SELECT take(id) FROM jobs` was left after 20 rows and deleted all 1,000 jobs. One `FETCH` wrote for 100 rows.

**Cause.** A call's query runs to its end before the code gets a row.

**Fix.** The first fix refused such queries, and with them an SQL function like `SELECT pay(id) FROM bills` even where all its rows were read. Now the gateway takes the query apart (`plan/postpone.go`). It runs the query without the items that have volatile functions, and adds their inputs. The answer is a `SELECT` from those rows in which each such item is a call of its own. So PL/pgSQL's own fetching decides how many run: ten, then fifty at a time in a loop, and one for `FETCH` and `INTO`. An SQL function reads the answer through a cursor, since `RETURN QUERY` would compute all of it.

Keeping the query open in the gateway was not built. Shards would have to run its functions in the merged order of their rows, and to stop between two rows.

**Test.** `test/sql/testdata/calling_fetches.sql`, and `TestMeaningOfCode` in `test/differential`. The first version gave a result's sample the base type of its domain, and PL/pgSQL's cached plan then failed with 42804.

**Cost and what is left.** One call for each row and item. A function outside the select list, or beside `DISTINCT`, `OFFSET` or `FOR UPDATE`, still gets 0A000. `SELECT ... INTO ... FOR UPDATE` of one table now always has `LIMIT 1`, but a loop or cursor still locks all its rows.
