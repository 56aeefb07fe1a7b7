# After a dump, the new cluster called the old one's commits aborted

Found by a model that tried an operator's year.

**How it showed.** A payment committed, and its cluster was moved by `pg_dump`. The new cluster had the row, and answered `aborted` for its id. The documented retry loop would pay twice.

**Cause.** An id named no cluster. A lookup fences an id that no shard knows, and calls it aborted.

| Where the cluster's name could go | Fault |
| --- | --- |
| A random start of the cluster's running time | Two clusters' days overlap about once in 10,000. |
| 23 bits of the series, as a keyed hash of the rest | Series would have 64 random bits in place of 87, and collide once in 40 days at 10⁹ logins a day. |
| A field of `txid.ID` | It would enter prepared names, outcome rows and every comparison of attempts. |
| Only the text that clients see (chosen) | Each place that prints an id must know the cluster. There are nine, and the log. |

None of the others was built. The name could not follow from the secret either: an operator who empties the machines for a new major PostgreSQL is likely to keep that file.

**Fix.** The meta nodes draw a tag of 32 bits before they record the layout. It leads the id's first part, and an id with another tag reads `expired`. An id with none counts only in a cluster that had a layout before it had a tag, so that a transaction in doubt at the upgrade is still answered.

**Untagged ids.** An upgraded cluster cannot tell its own from those of another cluster of an earlier release. At first it took all for its own, and a model that moved one old cluster's dump into another was told `aborted` for a commit. Now an untagged id reads `committed` if a shard has it, and otherwise `expired`. So a client whose transaction failed at an upgrade from 0.5.0 or earlier must look at its rows.

**Tests.** `TestAnIDOfAnotherClusterReadsExpired` in `test/session`, and `TestAClusterOfAnEarlierReleaseOpensWhole` for the old ids.
