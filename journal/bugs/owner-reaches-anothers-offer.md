# One owner's code could reach another's moving rows

**Found by** a model reading the code, as a lead.

**How it showed.** A parent's key changed, and its children, of another owner, followed. The parent's check could fetch the cursor with the children's rows, or replace it by a query that then ran as their owner.

**Cause.** All tables' rows were offered in cursors before the first was stored.

**Fix.** They wait in `sluice.arrivals`, and each owner's are offered just before its statement.

**Cost.** See [the rule](../superuser-leaves.md).

**Test.** `TestAnOwnersCodeReachesNoOtherOwnersArrivingRows` in `test/rights`.
