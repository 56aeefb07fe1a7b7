# The import ran users' code as the old server's superuser

**Found by** a model testing rights.

**How it showed.** `--check` called a role's `public.unnest(name[])`. The copy and `--compare` ran the functions of indexes and statistics.

**Cause.** Its connections had the database's search path, and it planned queries on the tables itself.

**Fix.** Its own SQL has `pg_catalog, pg_temp`. Each table is read through a temporary `SECURITY DEFINER` function of its owner, in a read-only transaction that is rolled back. A view of the superuser's gets that function past policies. Plain `COPY` plans nothing, but cannot read a table in pieces.

Writes [followed later](import-writes-with-its-own-rights.md).

**Cost.** Each piece takes a transaction id on the old server.

**Test.** `TestAnImportRunsCodeOnlyAsItsOwner` in `test/movein`.
