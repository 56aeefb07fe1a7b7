# The client and stored code do not find each other's cursors

**Found by** a model testing stored code.

**How it showed.** A function that was given the name of the client's cursor got 34000, and its handler made a wrong value of that. The client's `FETCH` gets 34000 for a cursor that a `DO` block has opened.

**Cause.** The client's cursors are the gateway's, and those of code belong to a backend.

**Fix.** A statement gets 0A000 if it may call a function that takes a `refcursor`, and one of its constants or parameters is the name of an open cursor. Refusing all such functions would stop code that passes on its own cursors, which works.

**Still open.** Code that has the name in its body or computes it still gets 34000, as does the client's `FETCH`. Passing fetches between the gateway and a backend was not tried.

**Test.** `TestCodeIsRefusedAClientsCursor` in `test/lockrule`, whose end shows what is open.
