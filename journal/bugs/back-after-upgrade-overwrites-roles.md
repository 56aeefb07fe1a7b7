# The way back overwrites roles if the last release made the switch

**Found by** a model that switched with the last release, upgraded, and went back.

**How it shows.** A password that was changed on the old server after the switch was the cluster's older one again after `--back`. The old database also got all of the cluster's settings. With both steps in this release, only what has changed on the cluster is sent.

**Cause.** `carryRolesBack` compares with the roles that the cluster had at the switch. The last release did not note them, so all count as changed.

**Fix.** This was first left open, since nothing seemed to say which side has the later password, and sending none would revive one that was replaced on the cluster. But that release did note the old server's roles. Where those are unchanged, the cluster's are the later ones. Where they have changed, `--back` stops with an obstacle.

**Test.** `TestTheWayBackFromTheLastReleasesSwitchKeepsNewerPasswords`.
