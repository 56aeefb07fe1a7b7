# A cursor skipped rows across a second split

**Found by** a model testing splits.

**How it showed.** A cursor opened during one split's deletion, and still read when a half was split again, ended without an error and lacked a quarter of its rows.

**Cause.** Its filter asked whether the shard owned each row *now*. The second split replaced the function behind that, and the backend noticed at its next lock, which reading a TOASTed value takes.

**Fix.** The gateway writes the range that it planned for into the filter, as two constants.

**Cost.** A filtered statement has a text for each half.

**Test.** `TestAStreamKeepsItsRowsAcrossASecondSplit` in `test/split`, which first got 450 of 599 rows.
