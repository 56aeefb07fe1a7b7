# A tenant's function could place its caller's table

**Found by** a model testing rights.

**How it showed.** An administrator called a tenant's `SECURITY DEFINER` function, which called `create_reference_table` on the administrator's table. That worked, and placement is final.

**Cause.** The function that writes the label runs as the superuser, and cannot see who called it. It went by the session's role.

**Fix.** It takes the caller as an argument of the domain `sluice.caller`, whose check is `VALUE = current_user`. PostgreSQL tests that before the call, so no other name gets through. A check in the outer functions alone could have been passed by calling the inner one.

**Cost.** None.

**Test.** `TestADefinersFunctionDeclaresWithItsOwnersRights` in `test/schema`.
