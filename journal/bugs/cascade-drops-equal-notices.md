# A cascade's equal notices were dropped

**This is open if both tables have one trigger function.** Found by a model testing reference tables.

**How it showed.** A deletion from a reference table cascaded to children on two shards, whose trigger raised the same notice for each. The client got only shard 0's.

**Cause.** Every copy repeats the reference table's own notices, so the gateway dropped all that equalled one of shard 0's.

**Fix.** A notice's context names its functions. One that comes from a function which only distributed tables fire is always passed on.

**What is left.** With one function for both tables, the two notices are equal to the byte.

| Way | Why not |
| --- | --- |
| Count them, and take the shard with the fewest for the copies' own | It is wrong whenever every shard has children. |
| Let that function call the gateway, and so run on one copy only | Every write of the distributed table would then take turns, for the sake of a notice. |
| Mute the other copies between two hidden triggers | The key's own trigger lies between them, and runs the children's `BEFORE` triggers. `INFO` cannot be muted. |

**Cost.** None without such notices.

**Test.** `TestEqualNoticesOfACascade` in `test/known`, whose last part is expected to fail.
