# The dump of an upgraded cluster did not restore

**Found by** a model testing the fixes of rights. No release had it.

**How it showed.** The dump had `REVOKE ALL ON TYPE sluice.buffer`, which stopped its restore.

**Cause.** A new step closes two types that 0.6.0 had open. `pg_dump` prints rights that differ from the initial ones, and the installation recorded those only for functions and relations.

**Fix.** It records those of Sluice's types too.

**Cost.** None.

**Test.** `TestAnUpgradeClosesTheHolesOfTheSixthRelease` in `test/upgrade`.
