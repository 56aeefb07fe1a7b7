# DDL on anything ended an export that calls a function

**Found by** a model trying to break [the fix for code that misses DDL](notice-skips-schema-check.md), which caused it. No release had it.

**How it showed.** An export formats its rows with a PL/pgSQL function that reads no table. A `CREATE VIEW`, `GRANT` or `COMMENT` elsewhere gave it 40001 in mid-stream.

**Cause.** The later checks go by tables, and I had believed that most DDL names its tables. Only the common forms of table DDL do. All else concerns everything.

**Fix.** The planner says when a statement's code uses no table (`Access.Shallow`). Such a read is checked only at its first output, as before.

`COMMENT`, a `GRANT` on tables, and `CREATE VIEW` of a name that no function uses now [declare their tables](../ddl-locks.md#which-tables-ddl-concerns) too, so they end no export whose function does read a table.

**What is left.** Most new functions, triggers, policies, sequences and `REVOKE` on a table [followed](unrelated-ddl-restarts-statement.md#what-was-fixed). Such an export still gets 40001 from other DDL, such as a function's replacement or a new type (`replaced-function-ends-export`).

**Test.** `TestDDLElsewhereEndsNoExportWhoseFunctionUsesNoTable` and `TestHarmlessDDLEndsNoExportWhoseFunctionReadsATable` in `test/transactions`.
