# A deferred trigger that deletes children calls for each row

**This bug is open.** Found by a model timing bulk writes beside the release before turns.

**How it showed.** On three shards of a busy machine, one run of this `DELETE` took 7.2 s. The earlier release took 0.07 s.

```sql
CREATE TABLE authors (id int PRIMARY KEY);
CREATE TABLE books (id int PRIMARY KEY, author int REFERENCES authors DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE covers (book int PRIMARY KEY);
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM books WHERE id = OLD.book; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER tidy AFTER DELETE ON covers DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tidy();
-- Distribute each table by its primary key, and add 100 authors, 1,000 books and their covers.
DELETE FROM covers;
```

**Cause.** `overtakesCheck` makes the trigger's statement a call, so that pending checks of the key come first. It does so even if none is pending.

**Fix.** None yet.

**Test.** None yet.
