# An accepted server setting spoiled migrations

Found by a model reading PostgreSQL's source for what Sluice assumes.

## How it showed

With `--pg-setting event_triggers=off`, `ADD COLUMN` gave 1,000 rows 523 serial numbers, and a reference table's copies differed. With `track_counts=off`, an insert of 400 rows used up a `smallserial`.

## Cause

Settings were checked against a list of refused ones. `event_triggers` came with PostgreSQL 17, after that list, and sequences came to rely on the statistics later too.

## Fix

The list is now of accepted settings, so what nobody has read is refused. It was made from `postgres --describe-config` of 15 to 18. These were accepted before:

| Setting | Why it is refused |
| --- | --- |
| `event_triggers` | DDL is guarded and noted by event triggers. |
| `track_counts`, `track_activities`, `stats_fetch_consistency` | Sequences and the node read those statistics. |
| `max_slot_wal_keep_size`, `idle_replication_slot_timeout`, `synchronized_standby_slots`, `sync_replication_slots`, `summarize_wal` | They drop WAL that a member or the archive needs, or keep it past the node's limit. |
| `archive_*` | The node archives. A failing command would keep WAL for good. |
| `max_standby_*_delay` | A query would hold up the replay that a failover waits for. |
| `reserved_connections`, `superuser_reserved_connections`, `db_user_namespace`, `authentication_timeout` | They take backends from the pool, or stop its logins. |
| `debug_*`, `log_parameter_max_length_on_error` | They show clients rows that pass between shards. |
| `plpgsql.variable_conflict`, `sluice_*.*` | They change what Sluice's own functions, and its reading of users', mean. |
| `temp_tablespaces`, `file_*_method`, `local_preload_libraries`, and those for developers | The node's guards and limits were not made or tested for them. |
| Those for Kerberos, OAuth, Bonjour, syslog, log files and subscriptions | Nothing here uses them. |

## Cost

A node that was given one of those does not start until it is taken away.

## Test

`TestOnlyListedSettingsAreAccepted` in `internal/shard/postgres`.
