# A primary was replaced with no fault, on an overloaded machine

**This is open.** It costs a failover, and lost nothing.

**Found by** `TestPrimaryFarFromItsStandbysMakesWay`, once, in a run of CI that shared its machine with other checks, at a load over 100 on 32 cores.

**How it showed.** Five seconds after a planned handover, both standbys stopped following the new primary, and one took the next term. The primary had logged no handover and no failure.

**Cause.** Not established. The logs fit a primary that got no processor for longer than its standbys wait. On an idle machine the test passed 12 times of 12, which shows only that it is not common there. The test is unchanged.
