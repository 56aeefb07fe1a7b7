# An upsert beside a move blamed a third row

Found in recorded histories.

**How it showed.** An upsert on `email` waited for a row, whose holder moved it to another shard. The upsert got 23505 for its proposed `id`, which it would never have stored.

**Cause.** With its row gone, the old shard inserted the proposed one, and its own index raised the error before any note was made. The entries raised it for an upsert of several rows that assigns a key, for which `raced` is not kept.

**Fix.** After any duplicate, an upsert that has met other transactions' entries reads them again, in a transaction of its own. If one has another version, it restarts. That costs a round trip, and only after the error.

**Rejected.** The shard's check for moved rows: at `READ COMMITTED` an upsert takes no snapshot, and the move may have ended before it arrives. Locking the entries would deadlock with every `DELETE`, which takes the row first. Restarting once without a look would give 40001 for true duplicates.

**Test.** `TestAnUpsertBlamesNoThirdRowWhenItsOwnHasMoved`.
