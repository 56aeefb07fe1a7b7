# A bucket's path with two slashes archived, and did not restore

A model that tried the faults which other systems' users have reported found it.

**How it showed.** With `s3://backups//shop` on MinIO, `status` named points, and a restore found no WAL.

**Cause.** The keys began with a slash. We first believed that MinIO lists them without it, and made the listing tolerate that, which changed nothing. An experiment showed that it stores such a key without the slash, and lists nothing under a prefix that has one.

**Fix.** Leading slashes are dropped, as trailing ones were, so what MinIO already holds now restores. For other stores with such habits, a shard begins only once a listing shows the history file that it has just written. That check is what showed the first attempt to be wrong.

**Cost.** On a store that keeps the slash, an existing archive at such a path must now be named `s3://backups/%2Fshop`. That was not tried on such a store.

**Test.** `TestABucketPathWithTwoSlashesRestores` in `test/backup`.
