# `pg_replication_slots` sent short rows on PostgreSQL 17 and 18

**Found by** a model that followed Debezium's statements.

**How it showed.** `SELECT *` described more columns than its rows had, so libpq failed. The newer columns gave 42703.

**Cause.** The row was described from PostgreSQL's view, and filled from one with the columns of 15.

**Fix.** The rows take their shape from PostgreSQL's row type. A column that Sluice has no value for is NULL.

**Test.** `TestDebeziumsStart` in `test/feed`, on 17 or 18.
