# Calls were refused under a `DateStyle` other than ISO

Found by a model testing upgrades.

**How it showed.** A trigger that had worked on 0.3.0 became one that calls, and then got 0A000 for `RETURNING` a time under `DateStyle` German.

**Cause.** An answer is made of its rows' text. That of times does not read back under such a style, nor that of floats under few digits.

**Fix.** Those columns, and arrays of them, are fetched in binary format and spelled by the gateway (`calls/spelling.go`). The script's other two triggers were mended by [keeping collations](calls-gave-other-answers.md) and by converting a record to JSON in the code.

**Test.** `all_times` in `test/sql/testdata/calling_types.sql`.

**Cost and what is left.** Rows, ranges and a procedure's outputs that hold such values are still refused under those settings.
