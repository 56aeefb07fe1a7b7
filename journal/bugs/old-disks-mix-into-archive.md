# An old copy of the cluster mixed its WAL into the archive

A model that tried the faults which other systems' users have reported found it.

**How it showed.** A stopped cluster's directory was copied, the cluster ran, and the copy was put back and ran. Restores failed, or gave 39,329 rows of the first life with 10,671 of the second.

**Cause.** Both lives took the same term, with the same fork, and so wrote segments under the same names. The check at opening compared only numbers and positions. Refusing a number that is taken would not have been enough: the copy's next term has a free one, and may fork beyond the archive's last point.

**Fix.** Each term has a random id. The meta nodes learn it first, and then it goes into the term's history file, which is never replaced. A term goes on with an archive only if the meta nodes know the id of its highest term (`Term.Follows`). They keep 16 for each shard, and the one last found stays among them however many terms then fail to write theirs. The ids could have lived in the shard's data, but the record is written in one step, before any WAL of the term is archived.

A history file without an id, from an earlier release, is accepted if its term is lower.

**Cost.** One more write to the meta nodes in each term. An archive that has missed 16 terms of a shard, which went to another archive meanwhile, is not continued.

**Test.** `TestAnOldCopyOfTheClusterDoesNotJoinTheArchive` in `test/backup`.
