# Behind PgBouncer, a lookup tells of another client's transaction

Found by a model testing what the journal admits, after [the examples had been mended](pgbouncer-session-stale-id.md).

## How it shows

Two clients connect through PgBouncer in session mode, and each notes the id in its greeting. The first commits, and the second rolls back. The second's lookup says `committed`.

## Cause

PgBouncer answers every login with the parameter statuses of its own first one, and tells the gateway nothing.

## Why no answer can be right

Both clients hold one text, and either may ask on any gateway. `committed` is wrong for one, and `aborted` for the other. So the id must be missing from that greeting, or never be used, or its lookup must fail. Each needs the gateway to know that it has greeted a pooler, as long as a direct client is promised its first id in the greeting. Until the first client has committed and asked, a pooler sends only what a driver's own pool might.

| Way | Fault |
| --- | --- |
| Know a pooler by its startup message, which has only the database and then the user | pgx sends the same, in a random order. Half of its connections would lose their first id. |
| Send the id just after ReadyForQuery, where a pooler does not keep it | pgx and JDBC stop reading there, and would have no id until their first answer. |
| Greet each connection with its own value of a setting that PgBouncer restores, so that it gives itself away by a `SET` | Clients read each of those settings, and the first connection would get no `SET`. |
| Ask for SCRAM twice, or send a status just after the greeting | PgBouncer does differ from drivers there, but by dropping the connection. |
| Send a greeting that PgBouncer cannot take | Programs that follow the manual would stop. |
| Give no id in any greeting | This is sound, and costs every direct client a round trip or an option. |

The first five come from reading the protocol and the drivers.

## A guess that was built, and lost

A session whose startup message has PgBouncer's order gets an odd pid. If it then sends `SET` in PgBouncer's spelling, or `DISCARD ALL` after its first id is used up, it commits a mark under a spare number of its series. A lookup of a first id with an odd pid looks for that mark, and fails with 55000 if it is there. Such a session also announces its id after every batch, so any statement teaches a new client its own.

A reset before the first id is used does not count, since the contract lets a driver's pool send queries unasked between the greeting and the first transaction.

Three cases still give another client's outcome:

- The pool's first connection still has its first client, and that has no settings.
- That connection never uses its first id, which then reads `aborted`.
- Its gateway dies before the mark, or [the mark's shard is away](pgbouncer-needs-dead-shard.md).

**Cost.** For half of pgx's connections, a lookup of the first id takes one more round, and needs every shard even if it committed. If such a connection behaves as PgBouncer does, that lookup fails.

The code is [guessing-poolers.patch](../variants/guessing-poolers.patch).

## Fix

The promise changed, since no guess is sound. A greeting has an id only if the startup message sets `sluice.greeting_id=on`, or the gateway has `--greeting-id`.

Announcing the id once, with the first answer, is not enough behind PgBouncer. It keeps the answers to its own `DISCARD ALL` and `SET`, so its client would hear nothing. A session that was greeted without an id therefore repeats it with every answer, from its start and from each `DISCARD ALL`, until it has used one. That costs about 70 bytes an answer for sessions that only read.

Sluice's own tools send an empty query in place of the option, so that they still run against earlier releases, which refuse it.

## Test

`TestAGreetingHasNoIDByDefault` in `test/session` runs the real PgBouncer, with four clients in turn and the three examples.
