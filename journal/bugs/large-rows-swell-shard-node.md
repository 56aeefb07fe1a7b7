# Large rows swell shard node

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** A shard node holds about four copies of all the large rows that are being read at once: 3 GB for 80 rows of 10 MB. If over 1 GiB waits for one gateway, that link breaks, and its transactions get 40001.

**Cause.** Credits count only before a row is read, and each row is copied twice on its way to the link.

**Fix.** None yet. The proposal: lend large rows to the link, and take a share of one budget before reading them.

**Test.** None yet, since it takes load or a race.
