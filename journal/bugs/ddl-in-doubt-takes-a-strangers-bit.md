# DDL in doubt holds up one unrelated table in 61

**How it showed.** `TestTableLockInDoubtStallsOnlyItsTable` failed once, after its participant's restart.

**Cause, by reading.** A prepared transaction's name has its tables as bits, by their OIDs modulo 61. Nearly all DDL writes the stand-in `Definitions`, whose number is 4, and which had no bit of its own.

**Fix.** It takes no bit, since no statement names it. No test forces such an OID.
