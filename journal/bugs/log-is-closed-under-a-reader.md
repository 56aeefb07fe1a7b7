# A term's log was closed while it was being read

The race detector found it once, in the deep tier's `TestRowsStayWhileAShardFailsOver` on 93b3aaab. That test's answers were right. 0.5.0 has it too.

**How it shows.** `Server.closeLog` closes the WAL's directory as the term ends, while `term.followRows` is in `replicate.Segments.ReadAt` and takes that directory's descriptor.

**Cause.** Nothing waits for a term's readers, and `Segments` handed the bare descriptor to the kernel. If it had just been given out again for another directory, the segment would seem to be missing, which reads as damage. The same race had been met before in `paceWriters`, and mended only there.

**Fix.** `Segments` holds the descriptor during each read, through `SyscallConn`, and gives `ErrEnded` once it is closed. That covers every reader, so the guard in `paceWriters` is gone. Waiting for the readers would have made a failover wait for the slowest of them.

**Test.** `TestAReaderThatOutlivesItsTermFindsNoDamage`. Without the fix it gets `EBADF`, and the race detector reports it.
