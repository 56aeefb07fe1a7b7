# While a new column was in doubt, nobody could log in

Found by a model reading the code for leads.

**How it showed.** Logins got 57P03 after 10 s, while open sessions went on using the sound shards.

**Cause.** A login refreshes the catalog, in case a password has changed, and that waits for any prepared DDL.

**Fix.** A login that has waited for 250 ms also asks a shard whether a prepared transaction there has changed a role. PostgreSQL keeps its locks on those catalogs until the commit, and a change of the right to connect shows in the database's row. If not, the roles that this shard has committed are the latest, since DDL is prepared everywhere before its home decides.

A mark in the prepared transaction's name was the other way. It would rest on the gateway's reading of the statement, which a `DO` block escapes, where the locks show what was done.

**Cost.** Two small reads, shared by the logins that wait. After a change of the database's rights was rolled back, logins wait for DDL in doubt as before, until the next such change.

**Tests.** `TestLoginWaitsForNoOtherDDLInDoubt` and `TestNoLoginByAPasswordWhoseChangeIsInDoubt` in `test/transactions`.
