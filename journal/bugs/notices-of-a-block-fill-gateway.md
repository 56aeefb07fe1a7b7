# A block's notices crashed the gateway

**Found by** a model testing the limits.

**How it showed.** 572 MiB of notices took it to 2 GB, and an endless loop ended it.

**Cause.** Package `ddl` kept all messages of a statement in one slice.

**Fix.** A block without DDL streams them. Other statements may run twice and on many shards, so theirs wait in the gateway's budget until the end. The same notices now add 7 MiB. Statements that a session runs for itself may raise 1 MiB.

**Cost.** DDL whose notices pass half of the spill gets 53400.

**Test.** The loads of notices in `TestAGatewayKeepsToItsBoundsOnMemory`, in `test/session`.
