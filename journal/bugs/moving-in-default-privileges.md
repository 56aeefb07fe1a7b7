# Moving in stopped at default privileges

A model testing the operator's tools found it.

**How it showed.** The old database had `ALTER DEFAULT PRIVILEGES`. The manual's commands stopped with 42501 after the rows were loaded, and materialized views stayed empty.

**Cause.** `pg_dump --no-owner` still writes `FOR ROLE` with the old owner. The refusal is PostgreSQL's own, and right, so the fault lay in the manual.

**Fix.** The commands drop that clause, which gives the defaults to `sluice`, as they do all else. The rows now have a command of their own, so that `sed` never sees them. The finder's script has the old commands in it, and so still fails. A copy with the new ones passes.

**Cost.** The defaults of several old owners are merged.

**Test.** `TestMovingInFromOnePostgreSQL` in `test/backup`, which runs the commands from the manual itself.
