# Primaries return a round late

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** While exports run, a zone's primaries come back in rounds that are 30 s apart, and the other zones may refuse work meanwhile.

**Cause.** Each round of moves waits for long transactions by itself.

**Fix.** None yet. The proposal: wait once, between rounds. In a trial the spread was even after 26 and 40 s, in place of 70.

**Test.** None yet, since it takes load or a race.
