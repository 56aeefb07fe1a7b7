# Code was not checked against DDL after its first call

Found by a model testing clients beside migrations.

**How it showed.** A block that had called, and then waited behind `create_distributed_table`, updated 23 of 40 rows. A trigger wrote one copy of a new reference table. A query read a rewritten table as empty.

**Cause.** The rest of a statement that had called was sent without its schema version, since it "has its locks". But code locks a table only when it comes to it.

**Fix.** The version stays. The core judges such a request as one that has begun, both before it goes on and at its output, and the transaction restarts if a missed change alters what the code may reach.

**Cost.** None without DDL. Code that calls now restarts for the same DDL as code that does not.

**Test.** `TestResumedCodeMeetsDDL` in `test/calls`.
