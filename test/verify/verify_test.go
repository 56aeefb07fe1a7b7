// Package verify_test runs `sluice verify`, and shows that it catches bugs planted on purpose.
package verify_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/verify"
	"github.com/sluicedb/sluice/internal/tools/verify/faults"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var long = flag.Bool("long", false, "make 100,000 reads, and overload a cluster")

// run runs `sluice verify`. Its cluster's directory is kept if the test fails.
func run(t *testing.T, program, flags string) (report verify.Report, output string) {
	t.Helper()
	dir, err := os.MkdirTemp("", "sluice-test-")
	if err == nil {
		err = os.Chmod(dir, 0o755)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			_ = os.RemoveAll(dir)
		}
	})
	file := filepath.Join(dir, "report.json")
	args := append([]string{"verify", "--dir", dir, "--json", file, "--port", strconv.Itoa(ports.For(t, 80))}, strings.Fields(flags)...)
	out, failure := exec.Command(program, args...).CombinedOutput()
	encoded, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(encoded, &report)
	}
	if err != nil || (failure != nil) != (len(report.Violations) > 0) {
		t.Fatalf("%v, %v:\n%s", failure, err, out)
	}
	return report, string(out)
}

//test:load
func mustHold(t *testing.T, flags string) verify.Report {
	t.Helper()
	if testing.Short() {
		t.Skip("needs a cluster")
	}
	program, err := testcluster.Program(false)
	if err != nil {
		t.Fatal(err)
	}
	report, output := run(t, program, flags)
	if len(report.Violations) > 0 {
		t.Fatal(output)
	}
	return report
}

const eightShards = "--shards 8 --replicas 1 --faults none --exporters 1 --bulk-mb 0 "

func TestEverySnapshotIsABeginningOfTheFeed(t *testing.T) {
	mustHold(t, "--feed --shards 3 --replicas 1 --clients 6 --exporters 0 --bulk-mb 0 --faults kill-gateway --count 2")
}

//test:heavy-load
func TestNoReadSeesPartOfATransfer(t *testing.T) {
	want, duration := 1_000, "10s" // starting the cluster costs more than that
	if *long {
		want, duration = 100_000, "45s"
	}
	if reads := mustHold(t, eightShards+"--duration "+duration+" --reads "+strconv.Itoa(want)).Reads; reads < want {
		t.Errorf("the reads stopped after %d", reads)
	}
}

const overload = "--shards 3 --replicas 1 --faults none --clients 1500 --shard-flag=--max-backends=16 --duration 15s"

//test:heavy-load
func TestPromisesHoldUnderOverload(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	if mustHold(t, overload).Endings["53300"] == 0 {
		t.Error("nothing was refused")
	}
}

// strike runs one fault of each kind, but for those that this machine cannot inject.
func strike(t *testing.T, flags string, kinds ...string) {
	t.Helper()
	var lacks faults.Needs
	probe := exec.Command("ip", "link", "add", "type", "veth")
	if faults.Isolate(probe); probe.Run() != nil {
		lacks |= faults.NeedsSandbox
	}
	if exec.Command("../../scripts/can-mount").Run() != nil {
		lacks |= faults.NeedsImages
	}
	for _, kind := range faults.Kinds {
		if i := slices.Index(kinds, kind.Name); i >= 0 && kind.Needs&lacks != 0 {
			t.Logf("%s is not tried: it needs root, namespaces, iproute2 and perhaps loop devices", kind.Name)
			kinds = slices.Delete(kinds, i, i+1)
		}
	}
	report := mustHold(t, fmt.Sprintf("%s --duration 10m --faults %s --count %d", flags, strings.Join(kinds, ","), len(kinds)))
	for _, kind := range kinds {
		if report.Faults[kind] == nil {
			t.Errorf("%s was not injected", kind)
		}
	}
}

//test:timed
func TestPromisesHoldWhileNodesFail(t *testing.T) {
	strike(t, "--shards 2 --clients 8 --exporters 1 --bulk-mb 4", "kill-primary", "kill-gateway", "pause-primary", "mute-primary")
}

// With the test above, these bring each family of faults, and overload, into the gate.
const lightLoad = "--shards 2 --clients 4 --exporters 0 --bulk-mb 0"

//test:timed
func TestPromisesHoldWhileDisksFail(t *testing.T) {
	strike(t, lightLoad, "empty-disk", "damage-primary", "lose-power", "full-disk", "lag-one-and-kill")
}

//test:timed
func TestPromisesHoldWhileTheClusterChanges(t *testing.T) {
	strike(t, lightLoad, "stop-oracle", "zone-cut", "clock-primary", "overlap-move")
}

//test:timed
func TestPromisesHoldWhileWorkIsRefused(t *testing.T) {
	report := mustHold(t, "--shards 2 --gateways 1 --replicas 1 --faults none --clients 900 --exporters 0 --bulk-mb 0 --shard-flag=--max-backends=8 --duration 12s")
	if t.Log(report.Endings); report.Endings["53300"] == 0 {
		t.Error("nothing was refused")
	}
}

func TestPromisesHoldWhileClocksStep(t *testing.T) {
	mustHold(t, "--feed --shards 2 --replicas 1 --clients 6 --exporters 1 --bulk-mb 0 --faults clock --count 5")
}

func TestPromisesHoldWhileTablesMove(t *testing.T) {
	mustHold(t, "--feed --shards 2 --clients 4 --exporters 0 --bulk-mb 0 --faults move-table,overlap-move --count 4")
}

func TestPromisesHoldThroughAFirstSplit(t *testing.T) {
	mustHold(t, "--shards 1 --replicas 1 --clients 4 --exporters 0 --bulk-mb 0 --faults shard-split --count 1")
}
