# With all backends busy, an operator could neither list nor end sessions

**Found by** a model testing the limits.

**How it showed.** Beside 120 slow queries, `pg_stat_activity` and `pg_terminate_backend` got 53300, and a login with settings 40001.

**Cause.** They were admitted, and waited for backends, as any statement does.

**Fix.** They skip admission, and may use half of the backends that only shared reads could. So may descriptions and checks of settings.

**Cost.** None. A shard with under 16 backends has no such reserve.

**Test.** `TestAnOperatorGetsThroughWhileAllBackendsAreBusy` in `test/transactions`.
