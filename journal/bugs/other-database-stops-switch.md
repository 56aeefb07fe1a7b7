# A writer in another database stopped a switch

**Found by** a model reviewing the import.

**How it showed.** `--switch` and `--compare` gave up after a minute.

**Cause.** The comparison took its snapshot from a new slot, which waits for the writers of all databases.

**Fix.** After 5 s it takes an ordinary snapshot instead, and reads ahead in the stream. If the commits that the snapshot shows are a beginning of the stream, that is the moment. Otherwise it takes another. The slot still comes first, since under heavy load commits may seldom show in their order.

**Cost.** Those 5 s, while writes go on. The first copy needs a slot, and still waits.

**Test.** `TestASwitchPassesAWriterOfAnotherDatabase` in `test/movein`.
