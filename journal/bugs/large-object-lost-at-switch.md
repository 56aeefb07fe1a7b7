# A late large object was lost

**Found by** a model testing the import and the feed.

**How it showed.** `--check`, `--switch` and `--compare` all succeeded without it.

**Cause.** Obstacles were looked for only at the start.

**Fix.** Each comparison looks again, and so does the switch behind its fence, which also [refuses new ones](superuser-makes-large-object.md).

**Cost.** None.

**Test.** `TestASwitchIsRefusedIfTheClusterLacksAnything` in `test/movein`.
