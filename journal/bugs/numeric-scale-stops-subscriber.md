# A value that was freed as 1 and taken as 1.0 stopped a subscriber

**Found by** a model comparing Sluice with PostgreSQL.

**How it showed.** It got the change that takes the value first.

**Cause.** The order went by hashes of text.

**Fix.** Types that print equal values in several ways use their own hash functions. Others keep the text, since an enum's hash differs between shards.

**Cost.** None measured.

**Test.** `TestAValueIsHandedOnInAnotherSpelling` in `test/feed`.
