# A loop that locks row by row stumbles on its table's key

Found by a model comparing Sluice with PostgreSQL 15 and the release before late locks. Both run these loops.

**How it showed.** On three shards:

```sql
CREATE TABLE tags (name text COLLATE "C" PRIMARY KEY);
SELECT create_distributed_table('tags', 'name');
INSERT INTO tags VALUES ('a'), ('b');
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT * FROM tags ORDER BY 1 FOR UPDATE LOOP EXIT WHEN r.name = ''; END LOOP;
END $$;  -- 42883: operator does not exist: text = text[]

CREATE TABLE jobs (id int PRIMARY KEY, state text);
SELECT create_distributed_table('jobs', 'id');
INSERT INTO jobs VALUES (1, 'a');
CREATE ROLE worker;
GRANT worker TO current_user;
GRANT SELECT (state), UPDATE (state) ON jobs TO worker;
SET ROLE worker;
DO $$ DECLARE r record; BEGIN
    FOR r IN SELECT state FROM jobs FOR UPDATE LOOP EXIT WHEN r.state = ''; END LOOP;
END $$;  -- 42501
```

Without `EXIT` the loop locks all its rows at once, and runs.

**Cause.** By reading: `Query.LockLate` adds the key's columns to the query, which the role may not read. It then compares them with `ANY` of an array, which fails if that has a collation.

**Fix.** Such queries lock all their rows at once.

**Test.** `test/sql/testdata/calling_fetches.sql`.
