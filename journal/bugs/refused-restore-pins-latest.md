# A refused restore kept its point

**Found by** a model testing restores onto many machines.

**How it showed.** `--to latest` failed, since a node could not read the archive. A later run succeeded without the commits since.

**Cause.** A run went on with any recorded point of the same archive and moment, however the last had ended.

**Fix.** A run that a member's failure ends says so in shard 0's record. The next looks for the point again, and keeps what was fetched only if it finds the same. Once a shard has been released the point stays.

**Cost.** None.

**Test.** `TestARefusedRestoreDoesNotKeepItsPoint` in `test/backup`.
