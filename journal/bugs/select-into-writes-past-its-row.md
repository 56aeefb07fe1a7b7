# `SELECT ... INTO` ran a writing function past its row

Found by a model testing the fixes to stored code.

**How it showed.** With a writing function in `WHERE` and one match, 20 attempts were committed for PostgreSQL's 2.

**Cause.** The query ran to its end, and was refused only if a second row came.

**Fix.** Unless its functions can [wait for their rows](left-loop-deletes-all.md), it gets `LIMIT 1`. The planner then stops there, or refuses. With a larger limit of its own it is refused.

**Test.** `attempt` in `test/sql/testdata/calling_fetches.sql`. We expected a refusal across shards, but the planner filters the gathered rows on one backend.

**Cost and what is left.** Such a query gathers its rows. With a function that stays with its key it gets 0A000 across shards.
