# `CALL` in stored code garbled an output that is a row

Found by a model testing the fixes to stored code.

**How it showed.** The whole row's text landed in the variable's first field, the others became NULL, and that was committed.

**Cause.** [The fix for outputs](call-drops-output-arguments.md) gave the call an `INTO` with the variables, which spreads columns over the fields of a row.

**Fix.** The call fills a record, and each output is assigned from that.

**Test.** The end of `test/sql/testdata/calling_outputs.sql`.

**Cost and what is left.** None.
