# Long rows of COPY swelled a gateway

**Found by** a model testing clients at their limits.

**How it showed.** Twelve loads of a CSV file of 120 MB with one stray quote took a gateway to 5.0 GB.

**Cause.** The router keeps input until it makes a row, up to 256 MiB for each session, and nothing counted that. Its buffers also stayed at their largest size, one for each shard.

**Fix.** From 2 MiB on such input counts twice among the gateway's long messages, for itself and for its copy, and gets 53200 if they have no room. Those buffers are dropped after the row. The same loads now take 1.3 GB at most.

**Cost.** A row may be at most twice `--max-message-size`, which matters only if that has been lowered.

**Test.** `TestLongRowsOfCopyCountAmongLongMessages` in `test/session`.
