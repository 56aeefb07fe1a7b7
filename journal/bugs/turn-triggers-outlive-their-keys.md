# The triggers for turns outlive their keys

Found by a model comparing Sluice with PostgreSQL 15 and the release before turns.

**How it showed.** On three shards:

```sql
CREATE TABLE authors (id int PRIMARY KEY, n int);
CREATE TABLE books (id int PRIMARY KEY, author int CONSTRAINT fk REFERENCES authors DEFERRABLE INITIALLY DEFERRED,
    editor int REFERENCES authors DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE authors SET n = 1 WHERE id = NEW.author; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER mark AFTER INSERT OR UPDATE ON books DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION mark();
SELECT create_distributed_table('authors', 'id');
SELECT create_distributed_table('books', 'id');
INSERT INTO authors VALUES (1);
ALTER TABLE books ALTER CONSTRAINT fk NOT DEFERRABLE;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO books VALUES (3, 1);
COMMIT;  -- 42809: constraint "fk" is not deferrable
```

Without `SET CONSTRAINTS` it commits. Two more faults have such a schema:

- Another session drops a third table with a deferred key to `authors`, between the `INSERT` and the `COMMIT`. The commit gets 42704 for that key. PostgreSQL commits, and the earlier release gave 40001.
- A join of `pg_constraint` and `pg_trigger` by `tgconstraint` has two rows for `mark`, where PostgreSQL has one.

**Cause.** By reading: `sluice.turns` has a trigger for each such constraint, which stays until `make_turn_triggers` next runs. `sluice.deferred_keys` takes it for proof that the key is deferrable. The 42704 probably comes from naming keys under the transaction's older snapshot.

**Fix.** Only deferrable keys that still exist are named, which ends both errors.

The extra rows must exist, since `SET CONSTRAINTS` finds triggers by `tgconstraint`. Hanging them on a child constraint would only move the row to `pg_constraint`, and row security does not apply to catalogs. So the gateway leaves them out of a statement's `pg_trigger`, by a condition. A subquery would have lost `tableoid`, which pg_dump reads. A view or a function that runs on the shard still sees them, marked `tgisinternal` as all of Sluice's triggers are.

**Test.** `test/sql/testdata/deferred_order.sql`, for the rows and for the 42809.
