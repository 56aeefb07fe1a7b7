# A role could choose the values that it drew

**Found by** a model reading the code, as a lead.

**How it showed.** A function changed the setting `sluice_drawn.s<oid>` between two calls of another role's `SECURITY DEFINER` function, whose rows then got identities of its choice.

**Cause.** A statement's run of values is kept in a setting, which any role can change.

**Fix.** The run carries a digest under a secret that only the superuser can read.

**Cost.** A lookup and a hash for each value that comes from a run; see [the rule](../superuser-leaves.md).

**Test.** `TestNoRoleChoosesTheValuesThatItDraws` in `test/rights`.
