# Behind PgBouncer, a lookup tells of another client's transaction

**This is open.** Found by a model testing what the journal admits, after [the examples had been mended](pgbouncer-session-stale-id.md).

## How it shows

Two clients connect through PgBouncer in session mode, and each notes the id in its greeting. The first commits, and the second rolls back. The second's lookup says `committed`.

## Cause

PgBouncer answers every login with the parameter statuses of its own first one, and tells the gateway nothing.

## Why no answer can be right

Both clients hold one text, and either may ask on any gateway. `committed` is wrong for one, and `aborted` for the other. So the id must be missing from that greeting, or never be used, or its lookup must fail. Each needs the gateway to know that it has greeted a pooler, since the contract gives a direct client its first id in the greeting. Until the first client has committed and asked, a pooler sends only what a driver's own pool might.

| Way | Fault |
| --- | --- |
| Know a pooler by its startup message, which has only the database and then the user | pgx sends the same, in a random order. Half of its connections would lose their first id. |
| Send the id just after ReadyForQuery, where a pooler does not keep it | pgx and JDBC stop reading there, and would have no id until their first answer. |
| Greet each connection with its own value of a setting that PgBouncer restores, so that it gives itself away by a `SET` | Clients read each of those settings, and the first connection would get no `SET`. |
| Fail lookups of a session's first id after `DISCARD ALL` | That covers clients that follow each other, and not those side by side, as in any pool. Drivers' own pools reset too. |
| Send a greeting that PgBouncer cannot take | Programs that follow the manual would stop. |
| Give no id in any greeting | This is sound, and breaks the contract for every direct client. |

These come from reading the protocol and the drivers, and none was built.

## What holds

A client that has sent `START TRANSACTION; ROLLBACK` knows its own id, as the examples do.

## Test

`TestALookupOfTheGreetingsIDBehindAPooler` in `test/session` is expected to fail.
