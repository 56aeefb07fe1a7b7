# A statement's trigger fires before a key across shards is checked

Found by a tester, who compared statement triggers with PostgreSQL. It is open.

**How it shows.** `u.t` refers to `t` across shards. An `AFTER INSERT` statement trigger on `u` runs `INSERT INTO t SELECT t, 0 FROM new_rows ON CONFLICT DO NOTHING`. An insert into `u` whose parents are missing then succeeds. PostgreSQL checks the key first, and gives 23503. No orphan is left, and an application that works on PostgreSQL never relies on this.

**Cause,** by reading. PostgreSQL's checks are row triggers, and so come before a statement's. The gateway checks keys across shards when the shards have ended, which is after their statement triggers.

**A fix** would check the noted keys when all parts wait at the `AFTER` cue, before `calls.Firings` lets one act.
