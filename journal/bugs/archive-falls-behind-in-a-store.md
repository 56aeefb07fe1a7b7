# An archive in an object store fell behind, or never began

**Found by** a model reading the code against the client library. [The journal](../restore.md#keeping-up-with-many-shards) has the options and figures.

| How it showed | Cause | Test |
| --- | --- | --- |
| From about 36 busy shards on, old files piled up. | `Prune` made one request at a time. | `TestShardsArePrunedSideBySide` |
| An outage of a second or two cost a base backup. | The library gives an upload up after three tries of one part. The read back, the primary's look for the file and a new term's each failed for good too. | `TestShortOutagesCostNoBaseBackup`, `TestAnUploadGoesOnAfterAnyOfItsAnswersIsLost` |
| Google's store got no base backup. | For that host the library makes one request, and refuses a checksum without a size. | `TestGooglesStoreGetsABaseBackup` |
