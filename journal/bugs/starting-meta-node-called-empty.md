# A damaged meta node said that others were damaged too

Found by a model reading a test cluster's logs.

**How it showed.** A node with a damaged disk logged "more than one meta node is damaged or empty", and advised emptying directories, while the others were sound. It then joined them by itself.

**Cause.** Only a node that waits tells where its log ends. One that was down, starting or running was counted as having none.

**Fix.** Only nodes that wait count as empty. The decision to found was not affected, since it needs all three to wait.

**Cost.** Where two nodes really are damaged or empty, the advice comes only once both have started and wait.

**Test.** `TestOnlyNodesThatWaitCountAsEmpty` in `internal/meta/etcd`.
