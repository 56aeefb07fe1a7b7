# Owners' rights changed in an import

**Found by** a model testing the import and the feed.

**How it showed.** The database's owner lost its rights on `public`. An owner that had revoked its own `DELETE` had it again (revoked-rights-come-back).

**Cause.** `pg_database_owner` was ignored, and owners were set after the rights.

**Fix.** That role's schemas and rights go to the database's owner, and rights come last. The switch compares both.

**Cost.** `sluice` is granted what an owner has given up, in order to follow.

**Test.** `TestOwnersKeepExactlyTheirRights` in `test/movein`.
