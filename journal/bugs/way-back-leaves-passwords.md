# `--back` brought old passwords and settings back

**Found by** a model reviewing the import.

**How it showed.** A password that was changed on the cluster did not work after `--back`, and the former one did.

**Cause.** Roles were carried one way only. No client of the cluster could read a hash.

**Fix.** The switch notes the cluster's passwords, expiries, `CREATEROLE`, `REPLICATION`, comments, settings and rights on the database. `--back` applies what differs from that note, each fact by itself. So an MD5 password, which never came along, stays, and so do the old server's own changes of other facts. It renames no role, which would clear such a password. That remains an obstacle.

**Cost.** Roles with the rights of `sluice` can read the others' hashes, by `sluice.declared_roles()`. A password holds for all databases of the old server.

**Test.** `TestPasswordsAndSettingsGoBack` in `test/movein`.
