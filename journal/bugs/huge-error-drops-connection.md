# An error that did not fit the spill space ended the connection

**Found by** a model testing rows of up to 34 MB with `--spill-size` at 16 MiB. It happened three times.

**How it showed.** The client lost its connection, where it should have got the error or 53400.

**Cause.** An error passes through the session's buffer as a result does, and a failure to report one was fatal. Others' use of the spill could so end a session at a far smaller error.

**Fix.** Nothing is replayed after an error, so it need not wait. One that the buffer has no room for is sent at once, whole, in pieces of 1 kB. Cutting its text would have been simpler, and not PostgreSQL's answer.

**Cost.** None for an error that fits.

**Test.** `TestAnErrorThatIsLargerThanTheSpill` in `test/session`.
