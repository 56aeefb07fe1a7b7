# Large rows swelled a shard node, and broke its link

**Found by** a model, testing the release 0.6.0 at its limits.

**How it showed.** 80 readers of a row of 10 MB took a node from 64 MiB to 3.4 GB. With 24 MB at 1 Gbit/s, over 1 GiB waited for one gateway, so that link broke and strangers got 40001.

**Cause.** Credits count for one stream, and only before a row is read. Each row was then copied twice on its way to the link.

**Fix.** Rows of over 1 MiB share 32 MiB, and are not copied. Every stream of rows waits while its link is behind. [large-rows](../large-rows.md) has the options and the cost.

**Test.** `TestLargeRows`.
