# Views of locks and sessions for the whole cluster

## Problem

`pg_locks`, `pg_stat_activity` and `pg_blocking_pids` described shard 0's backends. They missed three things: other shards, waits that a node or gateway keeps itself, and the ids that clients know. See [lock-views-hide-waits](bugs/lock-views-hide-waits.md) and [own-advisory-lock-is-not-listed](bugs/own-advisory-lock-is-not-listed.md).

## Options

| Option | Verdict |
| --- | --- |
| Refuse the views | Monitors, lock libraries and test suites read them. |
| The gateway puts the rows in as a parameter, as for `pg_stat_user_tables` | Not built. It covers a client's text and views, but no function, no `EXECUTE`, and no `pg_terminate_backend(pid) FROM ...`, which acts for each row. |
| Replace the views in the catalog, and let the backend ask its node through `dblink` | Chosen. One mechanism serves every place where SQL can stand. |

Shard 0's node asks all primaries, and all gateways by the roll call. Nothing is kept up between readings. A session stores one more time for each batch. The search for deadlocks also reads which table a backend waits for, if one does, because a parked branch has no row in PostgreSQL. A reading took 19 to 65 ms, on two shards of a machine with five times more work than processors. It was not timed on a quiet one.

The price is that Sluice's own SQL, which runs under clients' roles, may no longer say `pg_locks` or `pg_backend_pid()`. A test searches the scripts for them.

## Details that decide whether answers are right

- A key's low 31 bits are its session's pid, so a shard can name the session of any branch. Work on a session's behalf now gets the same bits: the keeper of its advisory locks, its descriptions, and DDL's side transactions.
- Shards count transaction ids from about the same start, and lock monitors join on them. Adding a constant for each shard would keep them apart, but `age(backend_xid)` would then set off wraparound alerts. So they get unused ids of shard 0 of the same age, which are remembered from one reading to the next: a monitor reads `pg_locks` twice.
- Blockers are worked out on each shard before the rows are joined. DDL holds a table on one shard while it waits on the next, so the joined rows no longer tell who is ahead.
- `pg_locks` is read anew for each scan. `pg_blocking_pids` reuses its statement's reading for 100 ms, or it would ask the cluster once for each session.

## Wrong guesses

- That a reader behind `LOCK TABLE` waits in its own transaction. A new statement waits in its description, which ran under a random id.
- That `pg_advisory_xact_lock` waits in PostgreSQL. It queues for a turn, and first showed as a wait for a row. The node now finds the holder's lock whose key gives that turn.
- That `pg_cancel_backend` could get a new body as `nextval` did. A built-in function that is not inlined still runs its compiled code, so it must stay closed. It is renamed instead.
