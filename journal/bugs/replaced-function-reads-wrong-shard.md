# A function that was replaced during an export read the wrong shard

**Found by** a model reproducing what [the journal had admitted](unrelated-ddl-ends-export.md).

**How it showed.** An export called a function that used no table. In mid-stream it was replaced by one that counts a plain table. 665 later rows had the count of another shard's empty copy, and no error came.

**Cause.** A read whose code uses no table was checked against the schema only at its first output. PostgreSQL takes up a new body whenever the backend next reads its catalogs, so a first try, in which it never did, showed nothing.

**Fix.** DDL tells the shards when it changes what any function may do (`ChangesCode`). A read with code gets 40001 at its next output after such a commit.

**Cost.** That also ends exports which do not call the function. Replacing a body by one of the same reach ends none.

**Test.** `TestAFunctionIsReplacedByOneThatReadsDuringAnExport` in `test/transactions`.
