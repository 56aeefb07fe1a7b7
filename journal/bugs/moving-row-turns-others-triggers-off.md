# A table's code wrote past others' triggers while its rows moved

**Found by** a model testing the fixes of rights.

**How it showed.** The function of `CREATE STATISTICS` on a role's own table updated another's table, whose trigger refuses every change, and that committed. It took a change of shard key, a new global key or a change of placement. A range's `SUBTYPE_DIFF` did as well.

**Cause.** All three set `session_replication_role = replica`, which holds for every table, and then ran the owner's code. Only proofs about checks, indexes and domains stood in the way.

**Fix.** No proof was added, since each list of places has had a gap.

| Work | Now |
| --- | --- |
| A change of placement | It no longer sets the role. `sluice.quiet_table` already turned off that one table's triggers. |
| Any restricted operation, such as a key's fill | The role is `origin` inside it, whatever its caller has. |
| Evicting and storing a row | These need the role, since turning off one table's triggers would update `pg_class` and make all moves take turns. `pg_sluice.write_as_owner` compares PostgreSQL's counts of written rows, in the catalogs and all locked tables, with the rows that its statement returns. Any other write gives 0A000. |

A read-only transaction would not do: the planner runs such code before the statement's own write is allowed. Nor would the command counter, which the notes of global keys advance. A guarding trigger on every table would have cost all writes something. Changes of settings are [checked too](moving-row-changes-its-settings.md).

**Cost.** A statement that moves rows lists the locks twice on each shard that rows leave, and twice where they arrive. An `ENABLE ALWAYS` trigger that writes for such a row is now refused.

**Test.** `TestNoCodeWritesPastAnothersTriggers` in `test/rights`.
