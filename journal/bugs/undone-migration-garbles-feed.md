# The feed sent rows under an outdated description

**Found by** a model testing the import and the feed.

**How it showed.** After a rename in a partitioned table was undone, a subscriber stored values in the wrong column.

**Cause.** The encoder remembered descriptions by partition, but a consumer keeps one for the root.

**Fix.** It also compares with what it last said of the root.

**Cost.** A comparison of columns for a change in another partition than the one last described.

**Test.** `TestARootIsDescribedAgainAfterAnUndoneMigration` in `internal/gateway/feed/pgoutput`.
