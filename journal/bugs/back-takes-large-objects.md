# After the way back, the cluster took large objects

**Found by** a model following leads from the code.

**How it showed.** `lo_from_bytea` committed on a cluster that refused all other writes.

**Cause.** The cluster's fence is triggers and a check of DDL, and neither sees a large object.

**Fix.** While the fence's mark exists, gateways refuse any block, and any query whose functions may store something. Revoking the functions would have shown in dumps.

**Cost.** Behind the fence, a function that only might write is refused too, and so is a notification.

**Test.** `TestTheClusterTakesNoLargeObjectAfterTheWayBack` in `test/movein`.
