# A term's log was closed while it was being read

**This bug is open.** The race detector found it once, in the deep tier's `TestRowsStayWhileAShardFailsOver` on 93b3aaab. That test's answers were right.

**How it shows.** `Server.closeLog` closes a segment of the WAL as the term ends, while another goroutine is in `replicate.Segments.ReadAt` and takes the file's descriptor in `checkName`.

**Cause.** Not looked into, and it is not known whether a release has it. Something that reads the log outlives `Serve`. It could use a descriptor that has been closed, or given out again.

**Fix.** None yet. Wait for that reader before closing, and force the order in a test.
