# An upsert waited for a split of other shards

**Found by** the gate, once, in `TestAnUpsertOrLookupMeetsNoStray`.

**How it showed.** Twenty upserts on a global key began during a split's deletion. About half were for a shard that was not being split, and none ended.

**Cause.** Such an upsert first computes its rows, on a shard that its session has drawn. That step uses no table, but had the whole statement's access, and so waited on a half as the insert must. The test wanted only one upsert to end, and with three shards failed if all those sessions had drawn a half.

**Fix.** A step that is proved to use no table does not wait.

**Cost.** None.

**Test.** The same, which now wants all upserts for the other shard to end during the deletion.
