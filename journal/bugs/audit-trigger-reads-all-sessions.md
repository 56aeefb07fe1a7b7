# A trigger that reads pg_stat_activity pays for all sessions

**Found by** a model that ran a common audit trigger beside 2,000 idle sessions.

**How it shows.** A row trigger had `SELECT application_name FROM pg_stat_activity WHERE pid = pg_backend_pid()`. An insert of 100 rows took 17 s on a busy machine. The answers were right.

**Cause.** Each reading fetches and decodes all sessions of the cluster, and PostgreSQL applies the condition afterwards.

**Not fixed.** `current_setting('application_name')`, `inet_client_addr()` and `current_query()` give the same without a reading.
