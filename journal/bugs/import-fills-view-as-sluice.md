# An import filled a tenant's view as sluice

**Found by** a model testing the fixes of rights.

**How it showed.** A volatile function in a role's materialized view ran as `sluice`.

**Cause.** The dump's `REFRESH` statements came before those that give objects to their owners.

**Fix.** They come last, as in `pg_restore`, each in a transaction of its own, since only then does the cluster fill another's view. So the check does not rehearse them. Leaving them out would have moved the work into the switch's pause.

**Cost.** A view whose owner may no longer read its tables now stops the import until it is given that right.

**Test.** `TestAnImportFillsAViewAsItsOwner` in `test/movein`.
