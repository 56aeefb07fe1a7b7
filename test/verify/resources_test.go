package verify_test

import "testing"

func TestPromisesHoldAsResourcesRunOutAndAfterARestore(t *testing.T) {
	strike(t, "--shards 1 --clients 6 --bulk-mb 4 --restores 1", "no-files-primary", "no-files-gateway", "damage-table", "full-spill", "full-shm", "empty-shm")
}
