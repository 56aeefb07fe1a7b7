# A flipped bit in etcd's own records was sealed, and copied

**Found by** a model that tested the core under disk faults.

**How it showed.** A bit flipped in the list of members of a running meta node. The restart of another node made it panic, and as the founder it panicked at every start. A bit in etcd's storage version reached both other nodes as they restarted, and after the next stop none could found a cluster.

**Cause.** The running guard compared only Sluice's records, which a watch tells it of. It then sealed etcd's own as it had read them. The check of a copy left them out too.

**Fix.** Each check holds etcd's own records to the last check's. One that has changed must equal what etcd has in memory: a member, a removal or the version. A copy is held to its sender's in the same way. We first asked for equality, which refused every newcomer's first copy: it tells its name while that is under way. A stopped node's check used to give up on all of these after any change of members, and now forgets only that member's record.

The tester proposed to skip the comparison after a change of members. But every restart of a neighbour is such a change, and that is just when the damage does harm. Comparing all records with memory, changed or not, would condemn all three nodes if etcd ever kept the two apart on purpose, as it does for attributes while it replays its log.

Memory and the file are read at different moments, so a difference counts only after eight readings. Not done: a founder that fails to start does not call itself damaged.

**Cost.** A damaged node leaves 0.35 s later than it could. A sound check reads nothing more.

**Tests.** `TestDamageToEtcdsOwnRecordsIsNotSealed`.
