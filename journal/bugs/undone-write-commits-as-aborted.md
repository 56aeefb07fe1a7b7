# A block answers COMMIT and reads as aborted

Found by a model checking a recorded history.

**How it showed.** A block's only write failed in the gateway, with a key that did not parse or a `COPY` that timed out, and was rolled back to a savepoint. After `COMMIT` its lookup said `aborted`. No row was affected.

**Cause.** Each way of sending a write asked for the commit to be recorded just before it sent.

**Fix.** In a block, the session asks as soon as it admits a write. DDL that the gateway refuses still does not count, nor does a write that cannot be planned.

**Cost.** Such a block's commit writes an outcome row.

**Test.** `TestABlockWhoseOnlyWriteFailedInTheGatewayIsRecorded` in `test/session`.
