# Stalled readers on a few gateways stopped every export

**Found by** a model that read the fix for [slow exports](slow-exports-hold-back-everyone.md), and then ran it on six gateways.

**How it showed.** Five gateways with half-full spills had 8 clients each that read nothing. An export on the sixth got 53300, and would have for ten minutes.

**Cause.** Each gateway let 8 such readers keep their backends, but a shard has 32 long transfers for all gateways together.

**Fix.** The gateways share 16 evenly, and none has more than 8. From 17 gateways on, none waits. A shard with `--max-backends` of 64 or less can still be filled.

**Not built.** Letting readers wait until another export wants their backends. The shard knows that, and would have to tell their gateways.

**A wrong guess.** The first script showed nothing. A statement counts as a long transfer only once its last result was large.

**Test.** `TestStalledReadersOfManyGatewaysLeaveRoomForExports` in `test/transactions`.
