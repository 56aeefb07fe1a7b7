# A meta node that was briefly short of descriptors exited

Found by `sluice verify`, whose fault was then loosened to allow the exit. A model that reproduced the known issues showed that two such exits stop the cluster.

**Cause.** There were three. One failed accept ends etcd's TLS listener for good, and the node ended itself when it noticed. etcd lists its old files every 30 s, and ends the process if that fails. And it panics when it cannot write a snapshot.

**Fix.**

- The node listens itself, and serves etcd's handler with `net/http`, which tries again. The code that knocked at the listener is gone, with its test.
- The node removes old files itself, with etcd's functions, and tries again after a failure.
- Nothing in the process can survive the rest. When etcd logs a fatal error that names the shortage, the node waits until its limit allows a start, and executes its program anew under the same process id. It then joins as after any restart. The long test got there once, so this part is needed.

Reading on showed a worse sibling: `wal.Exist` takes any failure for an empty directory, so a node that read its disk during a shortage could have removed its log, or called it damaged. It now tries again.

`no-files-oracle` in `sluice verify` again allows no exit.

**Cost.** None while there are descriptors.

**Tests.** `TestNodesThatFailedToAcceptAPeerTakeTheNext` and `TestNodeGetsOverALongShortageOfDescriptors` in `test/meta`.
