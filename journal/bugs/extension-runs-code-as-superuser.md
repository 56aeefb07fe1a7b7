# An allowed extension's script ran a user's code

**Found by** a model testing rights.

**How it showed.** A role put a type `cube` and its functions into a schema, and installed `earthdistance` there. The check of its domain ran as `postgres`.

**Cause.** A script that PostgreSQL does not trust is not written for a schema that others have filled.

**Fix.** While the script runs, for an update too, all users' functions, operators and types have other names in the catalogs. A relation that has the name of an extension's is refused. The proposal was to let only `sluice` install, and only where no other role can create. But `sluice` must not become a superuser either, and PostGIS usually goes into a `public` that is full.

**Cost.** Each such statement rewrites those catalog rows twice. A script cannot use an extension whose objects belong to an ordinary role.

**Test.** `TestAnExtensionsScriptFindsNoNamesakes` in `test/rights`.
