# Function with ddl cannot delete parent

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** A function with DDL gets 0A000 at its commit if it deletes a plain table's row that a distributed table may refer to. Delete the row from the client.

**Cause.** Code with DDL is not given the checks of keys across shards, so the commit's last guard stops it.

**Fix.** None yet. The proposal: check the notes after such a call, as after any write.

**Test.** `TestAFunctionWithDDLThatDeletesAParent` in `test/known` is expected to fail.
