# Zeroed pages of an SP-GiST build spoiled the index

**Found by** a model that followed leads from a reading of the code.

**How it showed.** The disk zeroed pages that a build had written and not yet logged. The index lacked 311 rows, on the next primary too.

**Cause.** A page of zeros in a GIN or GiST build is damage. SP-GiST adds pages that it never writes, and reads them again later, so zeros prove nothing there.

**Fix.** The build ends by logging every page that is not zeros, and the primary reads that WAL before it leaves. It now collects the links in the inner pages' images. A linked page without an image was lost, so the member is condemned before any standby has the commit.

| Considered | Why not |
| --- | --- |
| Count the index's entries before the commit | It takes a scan of the index for any operator class, and a second run of the predicate. |
| Stop the writes of a backend that builds | A seccomp filter cannot tell them from other writes, at 12 to 27 µs each. |
| Judge only at the commit | A concurrent build has no transaction id yet. So a batch of under 32 images also counts as the end. |
| Leave out compressed images | The manual recommends `wal_compression`. Only the first image of other builds is expanded. |

**Cost.** The primary's node expands each image of an SP-GiST build once, and keeps two bits for each page until the build ends.

**What is left** is part of `unlogged-pages-are-lost`: a page that is outdated, or that the build takes for a new one after it was zeroed, and a concurrent build whose images fill their last batch exactly.

**Tests.** `TestSPGiSTBuildThatHasLostPagesReachesNoStandby`, with each compression.
