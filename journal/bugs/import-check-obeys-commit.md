# A placement file commits the import's rehearsal

Found by a model that tested the import. It is older than this release's changes.

**How it showed.** With `COMMIT` in the placement file, `--check` left its tables on the cluster.

**Cause.** The file's statements run inside the import's transaction, which a check rolls back.

**Fix.** `BEGIN` and `COMMIT` are left out, since that transaction already gives what they ask for. Any other statement that would end it is refused.

**Test.** `TestAPlacementFileCommitsNoCheck`.
