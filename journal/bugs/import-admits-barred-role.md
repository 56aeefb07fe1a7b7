# A role that `pg_hba.conf` rejected could log in after an import

**Found by** a model checking the promises.

**How it showed.** It read a table on the cluster.

**Cause.** The import did not read those rules.

**Fix.** A role that they hold back more than others is an obstacle until it is accepted by name.

**Cost.** Such imports need `--accept`.

**Test.** `TestWhatWouldChangeAnAnswerMustBeAcceptedByName` in `test/movein`.
