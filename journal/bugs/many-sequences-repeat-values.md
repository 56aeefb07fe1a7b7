# Beyond 1,024 sequences, a lost write repeated values

**Found by** a model that followed leads from a reading of the code.

**How it showed.** After draws from 1,100 sequences, one lost write of another gave 20 committed ids again.

**Cause.** Each sequence's file has an `inotify` watch, and their number was capped, since all of a user's processes share a limit.

**Fix.** A file that gets no watch of its own is heard through its directory's, which exists anyway. If the kernel's queue overflows, all sequences are read again. Watching the directory always would be simpler, but every page that PostgreSQL writes would then wake the node.

**Cost.** None up to 1,024 sequences. Beyond that, one notice for each write in the database's directory, which was not timed.

**Tests.** `TestWritesToAnyNumberOfSequencesAreHeard`. A first test on a real PostgreSQL passed without the fix too, so it was dropped.
