# COPY TO took its snapshot after its gate had opened

Found by a model reading the shard's core.

## How it showed

Only in the core's own test. The gap is the few microseconds between a backend's answer to Bind and its Execute, and no statement can widen it. A backend that loses its processor there could export a commit that the other shards' parts do not show.

## Cause

A read on a transaction's own branch takes PostgreSQL's snapshot behind a gate, which opened when the statement was bound. That is when a query takes its snapshot. `COPY`, `EXPLAIN` and `DECLARE` are utility statements, and take theirs when they run (`PortalRunUtility`).

## Fix

For those the gate opens as it does for a write: at the first output, or when PostgreSQL shows that the backend has a snapshot.

## Cost

A commit on the same rows can wait about 2 ms longer.

## Test

`TestGateOutlastsTheBindingOfAUtilityStatement` in `internal/shard/core`.
