# Storage: unmodified PostgreSQL behind a node of our own

*The choice stands. Since then members [learn the snapshot format](upgrades-and-damage.md#the-snapshot-format) from their server, and [a rule inserts the outcome row](epochs.md#the-outcome-row).*

## The problem

Users want PostgreSQL's SQL, types and tools, and they want two things that no router over PostgreSQL gives: one snapshot across shards, and a commit's outcome by id. The storage choice decides whether those are possible at all.

## Options

Only the first was built. The others were set aside by reasoning.

| Option | For | Against |
| --- | --- | --- |
| Unmodified PostgreSQL, with a shard node beside each server | A statement on one shard passes through whole. Data stays in PostgreSQL's files. | Snapshots must be built from outside. One more hop. |
| Our own store (an LSM tree, Raft, MVCC) | Timestamps come free. | It needs a second SQL engine, and users lose their database. |
| A PostgreSQL extension | No extra hop, and hooks for visibility. | C code in every backend, a build for each release, and the logic is not in Go. |
| MySQL | Mature sharding practice. | A transaction cannot adopt a chosen snapshot without a modified engine. |
| Gateways connect straight to PostgreSQL | One hop fewer. | Backends grow with gateways times shards. Nothing beside the shard can order commits, hold leases or queue for rows. |

## What made it possible

`SET TRANSACTION SNAPSHOT` reads a text file from `pg_snapshots/`, and checks only that the transaction named in it is alive with an old enough xmin. A process on the same machine can write such a file. Early throwaway programs showed that 15 and 18 both accept one, and that the importing transaction can still `PREPARE`. The format is internal, so each term starts by importing a built snapshot and comparing what PostgreSQL reports (`checkImport`). If a release breaks it, the node refuses to serve; the fallback would be to pause commits and export a real snapshot on every shard.

## The hop pays for itself

We expected the shard node to be pure cost. It is also the only place where many sessions' reads meet, and waking a backend costs more than a point read: in the early programs 46 µs of backend CPU alone, and 13 µs each when sixteen shared a write. See [lanes](lanes.md).

## Trusting a backend that runs users' code

The outcome row must be written inside the user's transaction, on a backend where the user's functions run. Three things keep that safe:

- The insert is a `SECURITY DEFINER` function that wants a token derived from the cluster's secret. Its source holds only the token's hash.
- A function can `DEALLOCATE` a prepared statement and prepare another under its name. So all names are random and `pg_prepared_statements` is revoked. `DEALLOCATE ALL` still works, but only aborts the caller's own transaction.
- Backends default to read-only. If the planner takes a writing statement for a read, it fails, and cannot commit behind the node's back.

We first meant to call the function through the protocol's fast-path message, which has no name to replace. It forces a flush, and so a second wake-up, for each commit.
