# A `GRANT` on a temporary table ended an import

**Found by** a model reviewing the import.

**How it showed.** The command said that the schema had changed.

**Cause.** An event trigger is not told the objects of a `GRANT`.

**Fix.** In a session with temporary objects, it compares a sum of the rights on all lasting ones with that at the beginning.

**Cost.** Such a `GRANT` scans four catalogs.

**Test.** `TestRightsOnTemporaryObjectsEndNoImport` in `test/movein`.
