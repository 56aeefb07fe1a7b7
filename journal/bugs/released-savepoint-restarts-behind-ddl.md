# After RELEASE, a statement that waited for a migration got 40001

**Found by** a model testing what clients send.

**How it showed.** At `READ COMMITTED`, a transaction released a savepoint, as Django's nested `atomic` does. Its next statement waited for an `ALTER TABLE`, and got 40001 when that committed.

**Cause.** While DDL is under way, a shard sets a savepoint of its own before a Request, so that it can be planned again. The gateway sent `RELEASE` as that Request's first statement, which ended the shard's savepoint too.

**Fix.** At that level `RELEASE` goes in a Request of its own. It still travels with the statement if the branch is busy with a cursor. The first form missed a statement that must be described first, which only the finder's script showed.

**Cost.** One more round trip for the first statement on a shard after a `RELEASE`, if the savepoint had reached that shard.

**Test.** `TestStatementAfterAReleaseWaitsForAMigration` in `test/transactions`.

A model reading that test's change (`widened-test`) showed that no branch began inside its second savepoint any more. One of its two cases has that again, and both check that the waiting `UPDATE` took effect.
