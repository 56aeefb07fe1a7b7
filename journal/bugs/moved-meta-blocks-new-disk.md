# After one meta node had moved, another with a new disk never joined

Found by a model following the manual as a new team would.

**How it showed.** The node's configuration still had the old address. It reached a member of the quorum, and went on asking for the machine that was gone.

**Cause.** A node remembers moves on its disk, and without that went by its configuration alone.

**Fix.** A node that waits to join takes, and saves, the list of any node that is in a quorum, provided that it is on that list itself. A node that is being moved is not, so it keeps its own.

**Cost.** None.

**Test.** `TestNodeWithANewDiskAndAnOldListJoins` in `test/meta`.
