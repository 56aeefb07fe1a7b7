# Nothing restored once the role `sluice` was renamed

A model testing the operator's tools found it.

**How it showed.** After `ALTER ROLE sluice RENAME TO owner`, every restore ended with `role "sluice" does not exist`.

**Cause.** A restore gives that role the new cluster's password, and took it to exist.

**Fix.** It does so only if there is one. A renamed role keeps its password, as all others do, so the application's logins go on working.

**Cost.** The connection strings that the restore prints then name no role, like those of the old cluster.

**Test.** `TestARestoreNeedsNoRoleNamedSluice` in `test/backup`.
