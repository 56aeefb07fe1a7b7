# After an upgrade, an old trigger made all DDL fail

**Found by** a model comparing with 388c4e5. Another found the same for checks and policies.

**How it showed.** 388c4e5 had accepted triggers on two reference tables that read a row with `LIMIT 1`. After the upgrade every DDL statement got 0A000, even one that would have mended one of them.

**Cause.** Each statement checked the whole schema against today's rules.

**Fix.** A statement is refused only for what it adds: an obstacle to writes, or a function that is unfit to be called by an operator or cast. The upgrade logs what it finds.

**What stays.** Writes that would fire a trigger which is no longer accepted are refused, with a hint. The finder's own triggers [run again](reference-update-from-now-refused.md), so the test now also has some that go by `ctid`. Renaming what the refusal names counts as adding one.

**Cost.** None.

**Test.** `TestWhatIsNoLongerAcceptedConcernsOnlyItsTable` in `test/upgrade`.
