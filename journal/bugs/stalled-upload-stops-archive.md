# One stalled request stopped all points, or hung a restore

A model that tried the faults which other systems' users have reported found it.

**How it showed.** The store stopped reading one connection during a base backup's upload, and there was no point 420 s later. A download that went silent left `sluice restore` waiting.

**Cause.** A base backup may take any time, so its transfer had no limit at all.

**Fix.** Every connection to a store fails after 30 s in which no byte has moved either way (`archive/silence.go`). A limit on each direction would not do, since a read waits for the answer throughout an upload. The upload is then tried again. The restore is refused, and names the file.

**Cost.** A store that thinks for 30 s in silence fails the request. A broken download is not resumed, and an interrupt still waits for that limit.

**Tests.** `TestAStalledUploadIsMadeAgain` and `TestAStalledDownloadEndsARestore` in `test/backup`; `TestATransferThatIsOnlySlowOutlastsTheLimitOnSilence` in `internal/archive`.
