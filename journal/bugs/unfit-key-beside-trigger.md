# An unfit shard key got 42883 beside a trigger

The gate found it when new weights put `TestDistributeKeepsEveryValue` into a batch with tests that leave trigger functions behind.

**How it shows.** `create_distributed_table` by a column of a type such as `numeric[]` gave "function sluice.shard_of(numeric[]) does not exist" in place of 0A000 with a hint. The table needs a `BEFORE INSERT` trigger, or some trigger's function must mention its name. Nothing was changed.

**Cause.** A shard makes the trigger that checks new rows' shards before the gateway has judged the key's type.

**Fix.** The shard refuses if there is no hash for the type. Test: `TestAKeyOfAnUnfitTypeIsRefusedBesideTriggers`.
