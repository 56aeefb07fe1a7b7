# Many new statements were all planned at once

**Found by** a model testing the limits.

**How it showed.** 1,000 queries of 10 kB took the gateway to 3 GB, and a read by key waited 12 to 33 s.

**Cause.** Only texts of over 16 KiB took turns.

**Fix.** All do, each among those of its size, so that a short one never waits behind long ones. A program that is cached needs no turn, and a turn is given up during a long wait for an estimate, as it was for a description. The same load took 663 MiB, and the read at most 0.6 s.

**Cost.** None was measured.

**Test.** The load of new texts in `TestAGatewayKeepsToItsBoundsOnMemory`, in `test/session`.
