# The guide to moving in dropped settings, and revived expired passwords

**Found by** a model that followed the guide with a marketplace's database.

**How it showed.** A month's total was 101 before the move and 1 after it, since the database's time zone had stayed behind. A role whose password had expired could log in again.

**Cause.** A plain `pg_dump` holds nothing that belongs to the server or to the database as a whole. The guide copied only roles' names and passwords.

**Fix.** The guide's first query now goes through the catalogs that `pg_dump` leaves out: `pg_authid`, `pg_auth_members`, `pg_db_role_setting`, `pg_database`, the configuration files, rights on parameters, prepared transactions and slots. It copies what Sluice can hold, and prints the rest as `left behind`. That found two more silent losses: a revoked `CONNECT`, and a time zone in `postgresql.conf`.

Settings go in before the rows, since materialized views are computed under them. A database's `default_transaction_read_only` stays behind, as that is how many stop their writes. Only a superuser may give a default to a setting such as `app.tenant`, so the database's go in by the label that dumps use, and a role's stay behind.

`pg_dumpall --globals-only` was no way out. It names attributes that only a superuser may set, and has neither the database's settings nor the server's.

**Test.** `TestMovingInKeepsRolesAndSettingsOrSaysThatItDoesNot` in `test/backup` runs the guide's own text.
