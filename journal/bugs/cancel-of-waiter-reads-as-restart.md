# A cancel during the wait for a bad shard gave 40001

**Found by** a model following leads from a reading of the code.

**How it showed.** 12 of 20 cancelled statements were run again by their loops.

**Cause.** The wait that follows making way dropped its error.

**Fix.** It returns any that is no restart.

**Cost.** None.

**Test.** `TestThoseThatMadeWayObeyTheirTimeouts` in `test/failover`.
