# A bare mount point was taken for a new archive

A model testing the operator's tools found it.

**How it showed.** The archive's file system was unmounted. Within seconds `status` named fresh points, which lay on the local disk. The next mount hid them, and a restore to one of them had 100 of 200 rows.

**Cause.** A shard that missed its files opened the archive again, and any empty directory could be claimed. The test of an outage had renamed the directory away, which leaves no mount point.

**Fix.** Only shard 0's primary begins an archive. It records the location and the archive's identity with the meta nodes, and at that location it takes no other archive and no empty directory, also after a restart. A first design let each shard remember its own. A machine whose mount was missing at its first start would then have remembered the wrong one for good.

**Cost.** An archive that was emptied on purpose looks the same, and no longer begins again by itself. It takes a new path, or one start without an archive. A mount that is missing at the very first start cannot be told from an empty archive.

**Test.** `TestABareMountPointIsNotTakenForANewArchive` in `test/backup`.
