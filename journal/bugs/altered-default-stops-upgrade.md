# A constant that cannot be printed stops an upgrade

**Found by** a model testing the fixes of rights.

**How it showed.** On 0.6.0 a role gave a function a default of a row type, and then altered a field's type. After the upgrade every gateway stopped with `invalid memory alloc request size`.

**Cause.** PostgreSQL lets that change pass, and then reads the stored bytes as the new type. The upgrade describes all objects in one transaction, which prints their expressions.

**Open.** Catching the error for functions would leave views, checks and domains. It would also take a passing fault for a broken object, and store that. A fix needs a description that says "refused" for every kind of object.

**Test.** None.
