# A restart forgot the values of recent multixacts

**Found by** the model that [added the check](flipped-multixact-doubles-row.md) of those values.

**How it showed.** After a member's restart, a flipped bit in a multixact from before the last checkpoint passed until the scrub had sealed its page.

**Cause.** The sums were not saved. Besides, a record that replay had yet to redo made its page's whole sum be dropped.

**Fix.** The sums and their bits are now words of the log's table, so they are saved, copied and forgotten as all bounds are. A record that is foreseen takes only its own entries out of the sum.

**Cost.** 264 bytes in the saved bounds for each page of multixacts, until the scrub has sealed all of it.

**Test.** `TestFlippedBitInARecentMultiXactIsFound`, which now restarts the member too.
