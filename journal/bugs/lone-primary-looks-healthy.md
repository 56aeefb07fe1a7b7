# A shard that served nothing had a healthy, ready primary

Found by a model following the manual as a new team would.

**How it showed.** With both standbys dead, every statement failed, and no critical alert could fire.

**Cause.** `status`, `/readyz` and `sluice_member_primary` looked at the role, and not at the lease.

**Fix.** A leader that has had no lease for 3 s is [isolated](cut-standby-looks-caught-up.md): unhealthy, with the reason, and the metric is 0. `status` still calls it the primary, since no other is.

**Cost.** None.

**Test.** `TestNodesThatCannotServeSaySo` in `test/failover`.
