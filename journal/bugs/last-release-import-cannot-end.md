# An import of the last release could not go on or end

**How it showed.** Every command failed on reading the import's record. This was not released.

**Cause.** A column's `XML` had changed from a flag to a list of paths. Two more differences lay behind that: the old server lacked the operator class of the fence for large objects, and its record of what the fence had taken could hold rights.

**Fix.** The paths of such a record are read from the old server. The fence makes its operator class itself, and gives those rights back. Such a switch has not noted the cluster's roles, so `--back` carries all their passwords and settings, and not only the changes.

**Test.** `TestAnImportOfTheLastReleaseGoesOn` in `test/movein`.
