# A damaged member of a restore never fetched again

**Found by** a model testing restores onto many machines.

**How it showed.** A file was cut on a first member that had reached the point. Every run of the command then failed alike.

**Cause.** Only the first replay sent a damaged member back to fetching. A promotion just returned the error.

**Fix.** Every step does so. A first replay that meets damage is also made once more within the same run, since only a second failure points at the archive.

**Cost.** An archive whose replay fails is refused after two fetches, and not after one.

**Test.** `TestARestoreOutlastsDamageToItsFirstMember` in `test/backup`.
