# A page of zeros passed when nobody answered

**Found by** a model that followed leads from a reading of the code.

**How it showed.** Soon after an upgrade from 0.2.0, with one standby down and the other paused for 1.4 s, a count gave 4,774 of 5,000 rows.

**Cause.** A member without bounds asks the others about each page of zeros, and took silence for a pass.

**Fix.** On a primary silence is a hardship. The guard asks again, and stops PostgreSQL if the read has waited too long. A standby still goes on: an answer needs a member that has replayed as far as the asker, so after a stop of all three the one that is furthest would wait for good. So does the first member of a restore, which has nobody to ask. The known issues have what that leaves.

**Cost.** Such a read waits for a standby, as every commit does.

**Tests.** `TestPrimaryWithoutBoundsWaitsForAnAnswerAboutZeros`.
