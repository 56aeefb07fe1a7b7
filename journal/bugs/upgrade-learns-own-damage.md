# A page that was zeroed before an upgrade was taken for the truth

**How it showed.** One member's disk zeroed a page during the stop for an upgrade from 0.2.0. When that member led, a table had 4,774 of its 5,000 rows.

**Cause.** That release kept no bounds, so each member learned them from its own disk. Zeros are ordinary there, since PostgreSQL extends files ahead of their use.

**Fix.** A member of three that begins its bounds on old data is *unsure*. For each page of zeros without a bound that the guard or the scrub meets, it asks the others for that page's position on their disks. A position from before its own checkpoint becomes the page's bound, and the usual judgement follows. It stays unsure, across restarts, until its scrub has had answers for all files.

A false verdict could come in three ways.

| Danger | Rule |
| --- | --- |
| The page was truncated away and added again, and the other member lags. | That one answers only once it has applied the log up to the asker's last truncation, or to where its bounds begin. |
| The other member's disk is the bad one. | If the third has zeros too, they count. |
| A crash has left an unfinished index without some pages. | The scrub asks the catalog, as for any bound. |

| Considered | Why not |
| --- | --- |
| Compare all pages before the first member serves | The upgrade would take as long as reading all the data. |
| Compare them in the background only | The first primary would serve its zeros for hours. |
| Always ask | Busy tables are extended ahead, so ordinary inserts would wait for round trips. |
| Let a read wait for an answer | A restored member has nobody to ask until others have copied it. |

**Cost.** One round trip for each page of zeros, while a member is unsure. A member that takes over a second is left out for 5 s.

**Outdated pages** passed at first, since hints can give sound members' pages different positions. That is rarer than we had thought. In two runs with three changes of primary and reads during checkpoints, none of 8,024 pages differed: the buffer must be on its way to the disk as the hint is set. But two members with one such page each would stop a shard, so the position alone will not do. The scrub of an unsure member now also sends a sum of what no hint changes: the page's used space, and its rows' transaction ids. A page is outdated if all who answer have it with another sum and a later position, from before the asker's checkpoint. It asks for 64 pages at once, so that is one round trip for 512 kB.

The guard does not ask. Each read from outside the buffers would wait for a round trip until the scrub had passed, and a primary would read nothing while its standbys were slow.

**What is left.** An outdated page is read until the scrub reaches it. A shard of one has nobody to ask, and no fix is possible there: those releases kept nothing but the page, and its disk equals that of a cluster in which the lost change was never made. A member that has learned its bounds under an earlier release is not unsure.

**Tests.** `TestMemberWithoutBoundsAsksAboutItsZeros` and `TestMemberWithoutBoundsComparesItsPages` in `internal/shard/postgres`, and `TestMembersCompareTheirZerosAfterAnUpgrade` in `test/damage`.
