# A table that a rule had made a view left every member damaged

**Found by** a model testing the operator's tools.

**How it showed.** On PostgreSQL 15, `CREATE RULE "_RETURN"` turns an empty table into a view. Within 30 s every member said that it lacked a file, no copy counted, and the loss of one node stopped a shard.

**Cause.** PostgreSQL removes the file and leaves its number in `pg_class`. The node took each number there for a file.

**Fix.** It expects files only of the kinds of relation that have them, in the inventory and wherever a file is judged.

**Cost.** None.

**Test.** `TestTableThatARuleHasMadeAViewLacksNoFile` in `internal/shard/postgres`.
