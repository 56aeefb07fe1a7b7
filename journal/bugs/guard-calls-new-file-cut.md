# The page guard called a sound primary's file cut

**This bug is open.** No row was lost. It costs a failover and a new copy.

**Found by** a model that ran three sessions of DDL on a shard of three, with `--shared-buffers 4MB` and PostgreSQL 15. They built indexes of every kind, truncated and rewrote tables, and cancelled or rolled back some of that, while members were switched or killed.

**How it showed.** No disk had been harmed, yet the primary logged `it has lost the rows in page 0 of base/16384/18836, which has been cut off`.

**Cause.** Not known. One suspect is the length that `bounds.LearnLength` keeps for a relation that is still being built.
