# Children followed only a parent's first change

Found by a model testing keys across shards.

**How it showed.** Two cascades changed a route's key one after the other, and its flights gave a false 23503.

**Cause.** One `UPDATE` applied all notes of changed parents, so a child never met the second.

**Fix.** A shard's notes are cut into waves where a parent changes again, and a key's waves run in order. Equal notes are no longer merged.

**Tests.** `crossing_queue.sql`.
