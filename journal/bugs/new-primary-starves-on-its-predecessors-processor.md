# A new primary waited a second for its predecessor's backends to exit

**Found by** a model that profiled ten minutes of the main job.

**How it showed.** With all members on one machine, a killed primary's successor served after 1.5 s, and the kill made 5.7 s worth of checkouts late.

**Cause.** The successor confined itself to the only free processor, which was the dead one's. The exiting backends left it 2% of that.

**Fix.** A new primary [runs anywhere](../long-runs.md#the-kill) for its first 2 s.

**Test.** `TestAYoungNestIsNotHeldToItsHome` in `internal/cores`.
