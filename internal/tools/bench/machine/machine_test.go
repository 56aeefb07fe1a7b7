package machine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
)

func running(parent int, name, command string, user, reaped float64) process {
	return process{parent: parent, began: 1, name: name, args: strings.Fields(command), own: Use{User: user}, reaped: Use{User: reaped}}
}

func TestEverySecondIsChargedOnce(t *testing.T) {
	before := processes{
		10: running(1, "sluice", "sluice shard --name a --shard 3", 5, 0),
		11: running(10, "postgres", "/bin/postgres -D data", 1, 100),
		12: running(11, "postgres", "postgres: app sluice [local]", 7, 0),
		13: running(11, "postgres", "postgres: app sluice [local]", 20, 0),
		14: running(11, "postgres", "postgres: app sluice [local]", 30, 0),
		20: running(1, "sluice", "sluice shard --name=b --shard=4", 5, 0),
		21: running(20, "postgres", "postgres: startup", 5, 0),
		30: running(1, "sluice", "sluice bench pellbrook", 5, 0),
		40: running(2, "kworker/0", "", 5, 0),
	}
	now := maps.Clone(before)
	for pid, p := range now {
		p.own.User++
		now[pid] = p
	}
	// 13 and 14 use 2 s more each and end. A new backend gets the pid of 14, and uses 4 s.
	delete(now, 13)
	now[11] = running(10, "postgres", "/bin/postgres -D data", 2, 100+22+32)
	reused := running(11, "postgres", "postgres: app sluice [local]", 4, 0)
	reused.began++
	now[14] = reused

	got := map[Owner]float64{}
	for _, g := range now.since(before) {
		got[g.Owner] = g.cpu()
	}
	want := map[Owner]float64{
		{"a", "3", primary, nodePart}: 1, {"a", "3", primary, upkeep}: 1, {"a", "3", primary, backends}: 1 + 2 + 2 + 4,
		{"b", "4", standby, nodePart}: 1, {"b", "4", standby, replication}: 1,
		{Role: client}: 1, {Role: other, Part: "kernel threads"}: 1,
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestStoppedPostgreSQLIsNotChargedAgain(t *testing.T) {
	before := processes{
		10: running(1, "sluice", "sluice shard --name a", 5, 0),
		11: running(10, "postgres", "/bin/postgres -D data", 1, 100),
		12: running(11, "postgres", "postgres: app sluice [local]", 7, 0),
	}
	now := processes{10: running(1, "sluice", "sluice shard --name a", 6, 1+100+7)}
	if groups := now.since(before); len(groups) != 1 || groups[0].cpu() != 1 {
		t.Errorf("got %+v, want the node's own second", groups)
	}
}

func TestRecordsThisMachine(t *testing.T) {
	var scrapes atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# HELP sluice_a_total A.\nsluice_a_total{wait=\"row queue\"} %d\nsluice_b 7\nsluice_c_bucket{le=\"1\"} 1\ngo_d 1\n", 100+3*scrapes.Add(1))
	}))
	defer node.Close()
	addr := node.Listener.Addr().String()
	var out bytes.Buffer
	r := &recorder{name: "here", every: time.Second, duration: time.Second, nodes: []string{addr}, peers: []string{addr}, metrics: map[string]map[string]float64{}}
	// A scrape or a handshake may run out of time on a busy machine, so this goes on until it has seen both.
	for sawMetrics, sawTrip := false, false; !sawMetrics || !sawTrip; {
		if err := r.run(t.Context(), &out); err != nil {
			t.Fatal(err)
		}
		for decoder := json.NewDecoder(&out); decoder.More(); {
			var s Sample
			if err := decoder.Decode(&s); err != nil {
				t.Fatal(err)
			}
			if s.Machine != "here" || s.Cores < 1 || s.Seconds <= 0 {
				t.Fatalf("the sample is %+v", s)
			}
			sawTrip = sawTrip || len(s.RoundTrips) > 0 && s.RoundTrips[0] > 0
			sawMetrics = sawMetrics || maps.Equal(s.Metrics[addr], map[string]float64{`a_total{wait="row queue"}`: 3, "b": 7})
		}
		if scrapes.Load() > 100 {
			t.Fatalf("saw the metrics: %t; saw a round trip: %t", sawMetrics, sawTrip)
		}
	}
}

func TestReportCoversOnlyItsSpan(t *testing.T) {
	var recording []byte
	for i, busy := range []float64{20, 5, 5, 20} { // the run is the two in the middle
		line, _ := json.Marshal(Sample{
			Machine: "m1", At: 1000 + 5*float64(i), Seconds: 5, Cores: 4, RoundTrips: []float64{busy},
			Kernel: Kernel{user: busy, idle: 20 - busy, bytesSent + "lo": 9e9, bytesSent + "eth0": 1e7},
			Groups: []Group{{Owner{"a", "3", primary, nodePart}, 1, Use{User: busy, Queued: 10, Runs: 15000}}},
		})
		recording = append(append(recording, line...), '\n')
	}
	file := filepath.Join(t.TempDir(), "m1.jsonl")
	if err := os.WriteFile(file, append(recording, `{"machine":"m`...), 0o600); err != nil {
		t.Fatal(err)
	}
	var run drive.Report
	if err := json.Unmarshal([]byte(`{"start": 1000, "waits": [
		{"shard": "3", "wait": "link", "total_ms": 10, "late_transactions": 1},
		{"shard": "3", "wait": "backend", "total_ms": 20},
		{"shard": "4", "wait": "link", "total_ms": 70, "late_transactions": 3},
		{"wait": "client", "total_ms": 900, "late_transactions": 9}]}`), &run); err != nil {
		t.Fatal(err)
	}
	for range 10 {
		run.Seconds = append(run.Seconds, drive.Second{Tally: drive.Tally{Statements: 1000}})
	}
	r, err := newReport(&run, []string{file}, 0, 10)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	r.print(&out)
	for _, want := range []string{
		"members m1 4.0 25.0 25.0 0.0 0.0 0.0 75.0 2.0 2.0 0.0 5.0 5.0",
		"primary node 1 1.0 1000.0 1000.0 0.0 2000 3.00",
		"m1 1.0 30.0 25.0 backend",
	} {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
			t.Errorf("the report lacks %q:\n%s", want, &out)
		}
	}

	if _, err := newReport(&run, []string{file}, 0, 11); err == nil {
		t.Error("a span past the run's end was accepted")
	}
	run.Start = 5000
	if _, err := newReport(&run, []string{file}, 0, 10); err == nil {
		t.Error("another run's recording was accepted")
	}
}
