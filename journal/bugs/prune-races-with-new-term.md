# Retention could remove the base backup of a new term's points

A model that read the code suspected it. It was shown in a test of the package, not on a running cluster.

**Cause.** Retention looks at the oldest points that stay and at the latest, and takes those between to need nothing older. But a new term takes its base backup from the latest point when it opens the archive. If its predecessor's last point is published after that, with a newer base backup, the new term's points go back to the older one.

**Fix.** No point is published whose base backup is older than that of the point before. The shard is told, and opens the archive again.

**Cost.** A second or two without a point in that case.

**Test.** `TestNoPointGoesBackToAnOlderBaseBackup` in `internal/archive`. It covers the refusal. No test forces that order on real nodes.
