# A WITH query cannot take the name of a transition table

Found by a tester, who compared statement triggers with PostgreSQL. It is open.

**How it shows.** A distributed table's statement trigger has `REFERENCING NEW TABLE nw`, and its function runs `WITH nw AS (SELECT 1) INSERT INTO log SELECT count(*) FROM nw`. The write fails with 42712. In PostgreSQL the `WITH` query hides the transition table.

**Cause.** `calls.WithTransitions` adds a `WITH` query of that name to the statement's own list. A `WITH` in a subquery is not concerned.

**A fix** would put a renamed query in front, and rename the uses that the statement's own does not cover. Its own definition may read the transition table, so leaving the name out is not enough.
