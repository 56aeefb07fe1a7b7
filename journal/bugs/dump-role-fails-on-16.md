# The manual's role for dumps could not be made on PostgreSQL 16 to 18

A model testing the operator's tools found it.

**How it showed.** `CREATE ROLE backup LOGIN BYPASSRLS IN ROLE sluice` gave 42501.

**Cause.** From 16 on, granting a role takes its ADMIN option, and no role has that on itself. A second obstacle lies behind it: the creator becomes a member of the new role, with the ADMIN option, so the grant would be a circle even for a superuser.

**Fix.** The gateway takes `sluice` out of `IN ROLE`, as it does `BYPASSRLS`, and `sluice.join_default_role` makes the grant if that role itself asked. It sets the creator's membership aside meanwhile, and puts it back, or nobody could change the new role's password or drop it. That membership carries no privileges, and PostgreSQL's `roles_is_member_of` allows for circles.

Changing the manual was the alternative. The role would then need a grant on each table, sequence and large object of `sluice`, now and later.

**Cost.** `GRANT sluice` and `REVOKE sluice` still get PostgreSQL's own refusal from 16 on. Such a membership is made with its role, and goes with it.

**Test.** `TestTheDefaultRoleMakesAndManagesItsMembers` in `test/backup`, on 16 or later.
