# A superuser's views gave less after an import

**Found by** a model checking the promises.

**How it showed.** A view and a `SECURITY DEFINER` function over forced row security gave 10 and 0 for 30 and 2.

**Cause.** They come to belong to `sluice`, which forced policies bind.

**Fix.** Each is an obstacle until it is accepted by name, and so is a database's collation. Materialized views get the old server's rows, and later changes of roles and settings come along. The first way of handing a view its rows never took effect, and a test passed by chance, so the import now checks the result.

**Cost.** Such imports need `--accept`.

**Test.** `TestWhatWouldChangeAnAnswerMustBeAcceptedByName` and `TestRolesAndMaterializedViewsComeAsTheyAreAtTheSwitch` in `test/movein`.
