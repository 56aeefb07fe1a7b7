# One large change stopped the feed for good

**Found by** a model testing the import and the feed.

**How it showed.** An update of a row with 130 MiB of `bytea` committed, and no consumer got anything more.

**Cause.** Its old and new row made one line, which no message of a link could hold.

**Fix.** Such a write is refused before it commits. Cutting lines into parts was not tried.

**Cost.** A change of over 496 MiB as text gets 54000 while its table is published.

**Test.** `TestAChangeThatCouldNotBeRelayedIsRefused` in `test/feed`.
