# A restore denied that earlier points exist

A model that tried the faults which other systems' users have reported found it.

**How it showed.** The store refused the first point of a new file. A restore to a moment within that outage said that the archive had no point so early.

**Cause.** A file is named for its first attempt, so its first point can be later than its name. The search stopped at that file. Retention made the same assumption, and could remove the last point before its horizon.

**Fix.** Both go back until they have a point at or before the moment, which also serves existing archives. A new name for each attempt would leave four empty files a second on a full disk.

**Cost.** One more file is read in that case.

**Test.** `TestAFileWhoseFirstPointFailedHidesNoEarlierPoint` in `internal/archive`.
