# A DELETE of a published table filled every disk

**Found by** a model testing full disks.

**How it showed.** With 80 MB free, deleting 115 MB of a published table caused failovers. The hint of 53100 had advised that statement.

**Cause.** The feed stored each deleted row whole, though consumers get only its replica identity. And [no deletion was ever stopped](audited-delete-fills-disks.md).

**Fix.** The capturing trigger passes a row with NULL outside the identity. Lines keep their form, so the decoder is unchanged and old lines still read.

**Cost.** None. Large values are no longer fetched for a deletion. A table with `REPLICA IDENTITY FULL` still stores all, and is stopped as an audited one is.

**Test.** `TestPublishedTableIsDeletedFromSpentDisks`, which does what the new hint says.
