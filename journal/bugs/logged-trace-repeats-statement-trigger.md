# A stored stack trace made a statement trigger act on each shard

Found by a model comparing writes across shards with PostgreSQL.

**How it showed.** A handler saved `PG_EXCEPTION_CONTEXT` in rows on several shards. The table's statement trigger then acted once on each, with that shard's rows.

**Cause.** Shards tell a statement of one shard by the users' functions in `PG_CONTEXT`, which also holds a step's text with its values.

**Fix.** A step notes how many lines lie outside it, and how many its text has. `sluice.within_statement` cuts those off by count, for statement triggers, cues and paced loops alike. Keeping newlines out of steps would have taken a rewrite of every kind of token.

**Cost.** Each step reads its stack once.

**Test.** `transition_values.sql` in `test/sql`.
