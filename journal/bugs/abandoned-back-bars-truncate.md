# A way back that gave up barred TRUNCATE

**Found by** a model testing the operator's tools.

**How it showed.** After a `--back` had met an obstacle, `TRUNCATE ... CASCADE` got 0A000 until `--finish`.

**Cause.** Lifting the fence only emptied its triggers' function, and the gateway refuses a cascade into a table with such a trigger.

**Fix.** The cluster's triggers are dropped once writes go on again. A drop that waits for a second leaves the rest to the next command.

**Cost.** One DDL statement for each table, after a `--back` that gives up.

**Test.** `TestAWayBackThatGivesUpLeavesNoTrigger` in `test/movein`.
