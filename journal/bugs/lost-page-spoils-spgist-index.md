# Zeroed pages of an SP-GiST build spoil the index (not fixed)

**Found by** a model that followed leads from a reading of the code.

**How it showed.** The disk zeroed pages that a build had written and not yet logged. The index lacked 311 rows, on the next primary too.

**Cause.** A page of zeros in a GIN or GiST build is damage. SP-GiST adds pages that it never writes, and reads them again later, so zeros prove nothing there.

**Why it is open.** No fix was built. The guard sees no writes, so it cannot tell the two kinds of zeros apart. Counting the index's entries before the commit needs a scan of the whole index for any operator class, beside a second run of the predicate over the table. Stopping the writes of a backend that builds would do, but a seccomp filter cannot tell those from other writes, at 12 to 27 µs for each.

**Tests.** `TestPagesThatAreZeroedDuringAnSPGiSTBuild` is expected to fail.
