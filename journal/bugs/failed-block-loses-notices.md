# A block that failed lost its notices

Found by a model running PostgreSQL's regression tests.

**How it showed.** A `DO` block raised a notice and then an error, and the client got only the error.

**Cause.** A block that makes no calls runs as DDL does, and package `ddl` returned no messages with an error.

**Fix.** It returns the notices that the client's statement raised on the shard where it failed. That holds for all DDL.

**Test.** `TestTheNoticesOfABlockThatFails` in `test/calls`.
