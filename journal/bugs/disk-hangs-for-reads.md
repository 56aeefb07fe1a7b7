# A primary whose disk hung only for reads stayed

The manual admitted it, and a model fixing elections showed it.

**How it showed.** With every read of the primary's data files held back, and its WAL spared as the kernel's cache would, no other member took over in two minutes. Commits on cached pages went on, so the primary passed its own test. Any statement that needed another page would have waited.

**Cause.** A primary tried only a commit, and its standbys only a write.

**Fix.** While it has transactions, a primary also reads a file that it has first dropped from the cache. If that read waits for 10 s while a standby's own is quick, it steps down. The time is long because a busy disk must cause no election.

**What is left.** A disk that hangs only for some places is not noticed.

**Test.** `TestDiskThatHangsOnlyForReads` in `test/failover`, with `-mount`. It holds the reads back with `fanotify`.
