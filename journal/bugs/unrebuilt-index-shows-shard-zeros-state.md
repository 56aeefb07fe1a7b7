# An index that could not be rebuilt showed shard 0's state

Noted by the model that fixed [a failed rebuild](index-error-marks-all-damaged.md).

**How it showed.** An upgrade, or a change of collation libraries, could not rebuild an index on some shard, and marked it invalid there. If that was shard 0, `pg_dump` left the index out, so a restored database lacked a unique key. If it was another, `pg_index` called it valid.

**Cause.** Clients read shard 0's catalog, and a node marks only its own. `pg_dump` takes every invalid index for a failed build.

**Fix.** Each half needs the other, since spreading the mark alone would take the index out of more dumps.

- Gateways look at all shards when they start, after one was away, and once a minute. Shard 0 then mirrors the others' marks (`ddl/unrebuilt.go`). Writes keep a mirrored index up to date, so its mark is taken back once no other shard has it. That makes a race with `REINDEX` harmless.
- The planner widens the condition by which `pg_dump` lists indexes (`plan/dump.go`). In Sluice a failed build is always a scaffold, so every other invalid index belongs to the schema.

| Considered | Why not |
| --- | --- |
| Warn the dump | Nobody reads a nightly job's warnings, and the key would still be lost. |
| Fail the dump | The rows matter more, and one needs a dump most when something is wrong. |
| Leave the index valid, and clear `indislive` | Dumps would hold it, but the catalog would lie, and `REINDEX TABLE` would pass over it. |
| Carry its definition in a security label | It would be built before the rows are loaded, and only Sluice could restore it. |

**Limits.** `pg_index` can lag by a minute. If the index has duplicates, restoring it fails with 23505, after the rows.

**Test.** `TestADumpHoldsAnIndexThatCouldNotBeRebuilt` in `test/upgrade`.
