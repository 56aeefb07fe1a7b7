# A variable named `current_date` spoiled its function

**Found by** a model comparing stored code with PostgreSQL.

**How it showed.** `DECLARE current_date date := CURRENT_DATE` was acknowledged, and the stored body no longer parsed. So it was with `INTO current_timestamp`, a bare column label, and `FROM t, current_date x`.

**Cause.** Every such word that did not follow `AS` was taken for the clock.

**Fix.** The parsers give no positions, so they are asked: a word is rewritten only if the body can still be read with a call in its place. All are tried at once, and then by halves. A list of the places where a name may stand was not written, since any that it missed would spoil a body again.

**Cost.** A body with keywords is read up to three more times when it is stored, and one with such names a few times whenever the schema is loaded. After 200 trials the remaining words count as the clock. A function that was spoiled must be made again.

**Test.** `TestScripts/rebound` in `test/sql`.
