# A role could choose the values that it drew

**Found by** a model reading the code, as a lead.

**How it showed.** A function changed the setting `sluice_drawn.s<oid>` between two calls of another role's `SECURITY DEFINER` function, whose rows then got identities of its choice.

**Cause.** A statement's run of values is kept in a setting, which any role can change.

**Fix.** The run carries a digest under a secret that only the superuser can read. That was first kept in a table, and 50,000 draws took 1,180 ms, for 465 without it. It is now in `krb_server_keyfile`, which the node does not otherwise use.

**Cost.** A hash for each value that comes from a run; see [the rule](../superuser-leaves.md).

**Test.** `TestNoRoleChoosesTheValuesThatItDraws` in `test/rights`.
