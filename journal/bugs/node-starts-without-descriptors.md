# A node that started without free descriptors exited

A lead from reading the fix of [meta-out-of-descriptors](meta-out-of-descriptors.md), shown by lowering a shard node's limit while it waited for the meta nodes.

**Cause.** Any error in a node's start ended it.

**Fix.** A node of any kind that would exit for want of descriptors waits for them, and runs its program anew in the same process.

The first try went by the error's text, and failed the test: the error said that there is no user `postgres`. So the node also tries to open a few files.

**What is left.** With too few for Go's runtime or the configuration file, the program never gets that far.

**Test.** `TestNodeThatStartsWithoutDescriptorsWaitsForThem` in `test/failover`.
