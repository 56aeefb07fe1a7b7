# A meta node whose disk was briefly full exited

**Found by** a model testing the core, as a lead. `sluice verify` allows a node to exit under `full-disk`, so it never reported this.

**How it showed.** With the disks of all meta nodes full for some seconds, two exited. The cluster then stood until `sluice up`.

**Cause.** etcd ends the process when it cannot write its database, log or snapshot.

**Fix.** The node executes its program anew, as it does [when descriptors run out](meta-out-of-descriptors.md). So it does if it meets a full disk as it starts. It tries at most once a second, and joins as after any restart.

**Cost.** None while there is space.

**Test.** `TestNodesGetOverAFullDisk` in `test/meta`, with `-mount`.
