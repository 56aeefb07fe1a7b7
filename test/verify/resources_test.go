package verify_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/verify/faults"
)

func TestPromisesHoldAsResourcesRunOutAndAfterARestore(t *testing.T) {
	kinds := []string{"no-files-primary", "no-files-gateway", "damage-table"}
	probe := exec.Command("ip", "link", "add", "type", "veth")
	if faults.Isolate(probe); probe.Run() == nil {
		kinds = append(kinds, "full-spill", "full-shm", "empty-shm")
	}
	report := mustHold(t, fmt.Sprintf("--shards 1 --clients 6 --bulk-mb 4 --restores 1 --duration 10m --count %d --faults %s", len(kinds), strings.Join(kinds, ",")))
	if len(report.Faults) != len(kinds) {
		t.Errorf("of %v, only these struck: %v", kinds, report.Faults)
	}
}
