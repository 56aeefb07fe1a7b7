# A constant that cannot be printed stops an upgrade

**Found by** a model testing the fixes of rights.

**How it showed.** On 0.6.0 a role gave a function a default of a row type, and then altered a field's type. After the upgrade every gateway stopped with `invalid memory alloc request size`.

**Cause.** PostgreSQL lets that change pass, and then reads the stored bytes as the new type. The upgrade describes all objects in one transaction, which prints their expressions.

**Options.** Catching the error where objects are described would need a description that says "refused" for each kind of object, and would leave the dozen other places that print expressions. Keeping the old description would leave those too. The constant's bytes mean nothing any more, so we replace the constant itself.

**Fix.** The upgrade first prints each stored constant of a user's type by itself, in every catalog that has expressions. One that fails becomes a call of `sluice.lost_constant`, which raises 22000, and the gateway logs its object. Errors that may pass, such as those of a disk, still stop the upgrade, so that no sound constant is lost.

Trying other bytes showed that printing them can also crash PostgreSQL, and this release prints them right at `ALTER TYPE`. So DDL now refuses to give a field a type with other bytes while a stored constant holds that row, however deeply. It first asks `pg_depend`, so that an ordinary change of a column reads no expression.

**Left.** An upgrade cannot tell such bytes without printing them. [Blocks](block-reads-altered-constant.md) followed later.

**Cost.** One pass over the stored expressions in each upgrade.

**Test.** `TestConstantsThatCannotBePrintedStopNoUpgrade` in `test/upgrade`, and `TestNoFieldIsAlteredUnderAConstant` in `test/rights`.
