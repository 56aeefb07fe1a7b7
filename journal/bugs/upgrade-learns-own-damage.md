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

**What is left.** A shard of one has nobody to ask. Outdated pages pass, since hints give sound members' pages different positions. A member that has learned its bounds under an earlier release is not unsure.

**Tests.** `TestMemberWithoutBoundsAsksAboutItsZeros` in `internal/shard/postgres`, and `TestMembersCompareTheirZerosAfterAnUpgrade` in `test/damage`.
