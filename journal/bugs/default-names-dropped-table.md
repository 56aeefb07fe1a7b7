# A default still named a table that had been dropped

`test/incremental` found it in five of its first seven long runs. No release has it.

**How it shows.** A column's default has the constant `'{other}'::regclass[]`, and `other` is dropped. PostgreSQL keeps the OID. Sluice's description of the table kept the name, so a statement for which the gateway spells out that default got 42P01.

**Cause.** PostgreSQL records no dependency for the elements of such an array. [Incremental DDL](../ddl-costs.md) allowed for that on a rename, but not on a drop.

**Fix.** A description with such a constant is made anew after every DDL statement. They are rare. Going by the statement's names would miss what `CASCADE`, `DROP OWNED` or a block drops.

**Test.** `TestADefaultOutlivesATableInItsArrayOfNames`.
