# Bounds that were learned from a member's own disk passed its damage

**Found by** a model testing what the manual admits.

**How it showed.** A zeroed page in a restored directory read as empty, and so did one on a standby whose WAL had a gap. Such gaps proved ordinary: on a nearly full disk, a large `DELETE` made several in each standby, since its restartpoints removed WAL that its node had not read.

**Cause.** In both cases the member had no bounds, and its scrub took what it first saw for the truth.

**Fix.**

- A base backup ends with its source's bounds, as a copy does. They may reach beyond the restore's point, which is handled as after a loss of power.
- A member notes a gap on its disk. As a standby that has caught up, it then takes its primary's bounds. As a primary it hands over first, at most once an hour.

Calling a gap damage was rejected, since all members meet one together, on disks that have no room for a new copy.

**Cost.** A base backup grows by about a thousandth. A gap costs a transfer of the bounds, or a switch.

**What is left.**

- `upgrade-learns-bounds-from-own-disk`. Releases up to 0.3.0 kept no bounds for some or all pages, and earlier base backups have none. In a shard of three, the members now [compare their zeros](upgrade-learns-own-damage.md). Their scrubs compare the other pages.
- Gaps are now [all but prevented](wal-gap-hides-damage.md). A shard of one has nobody to ask after one. A primary with a gap serves until a standby has caught up, and one that has a gap too takes that primary's bounds.
- `unlogged-pages-are-lost`. The node [cannot know](../page-bounds.md#what-cannot-be-known) of a page before its record is flushed, without trapping every write, but [no commit rests on that](new-page-is-cut-off.md). [An index's build](index-build-logs-lost-page.md) is partly covered. Tables that are declared `UNLOGGED` are not concerned, since Sluice logs them.

**Tests.** `inherit_test.go` in `shard/postgres`. `unknown_test.go` in `test/damage` shows the two open bugs.
