# An error that does not fit the spill space ends the connection

**Found by** a model testing rows of up to 34 MB with `--spill-size` at 16 MiB. It happened three times.

**How it showed.** The client lost its connection, where it should have got the error or 53400.

**Cause.** Not traced. An error passes through the session's buffer as a result does, and nothing smaller seems to replace it.

**Fix.** None yet, and no test.
