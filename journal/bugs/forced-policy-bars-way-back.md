# Forced row security barred the way back

**Found by** a model testing the import and the feed.

**How it showed.** `--compare` and `--back` failed with 42501 after the switch.

**Cause.** They read as `sluice`, which forced policies bind.

**Fix.** Such tables are read as a role with `BYPASSRLS`, which `--finish` drops.

**Cost.** None.

**Test.** `TestWhatWouldChangeAnAnswerMustBeAcceptedByName` in `test/movein`.
