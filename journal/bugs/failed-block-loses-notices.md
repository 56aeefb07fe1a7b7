# A block that fails loses its notices

**This is open.** Found by a model running PostgreSQL's regression tests.

A `DO` block raises a notice and then an error, and the client gets only the error. The cause has not been looked for.

`TestTheNoticesOfABlockThatFails` in `test/calls` is expected to fail.
