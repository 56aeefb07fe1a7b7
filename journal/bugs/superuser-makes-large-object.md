# After a switch, a superuser could make a large object on the old server

**Found by** a model reviewing the import.

**How it showed.** `lo_create` succeeded there, and the cluster lacked the object.

**Cause.** The fence revoked those functions from `PUBLIC`. That binds no superuser, nor a role with a grant of its own, and a catalog has no triggers.

**Fix.** The fence puts a hash index on `pg_largeobject_metadata`, whose hash function checks it. That table is empty, or else there is an obstacle. The index goes with the import's schema. Nothing is revoked any more, so all roles get 25006, where they got 42501.

**Rejected.** Replacing or renaming the functions. Drivers call them by their OIDs, and PostgreSQL then runs the built-in code whatever `pg_proc` says.

**Cost.** Until `--back` or `--reopen`, the old database has an index on a catalog, which takes `allow_system_table_mods` to make.

**Test.** `TestASuperuserMakesNoLargeObjectAfterASwitch` in `test/movein`.
