# `sluice up` could give up just as a long upgrade ended

Found by a test on a crowded machine.

**Cause.** It went on waiting while some process of PostgreSQL had worked since the last look, and looked once in five minutes. A backend that had just finished was gone, and so was its work. If no gateway served yet, the command failed.

**Fix.** It looks every second, and a process that has exited still counts for its period.

**Test.** `TestUpWaitsWhileAShardIsAtWork`, which meets that moment only by chance.
