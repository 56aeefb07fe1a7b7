package verify_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

var timed = flag.Bool("timed", false, "fail if an upgrade stops a shard for over 2 s; for a quiet machine")

// nextWire ends each request with a field that this release would refuse.
const nextWire = `const newField = "\xffa field of the next release"

func (r *Request) AppendWith(b []byte, texts *link.Texts) []byte {
	if b = r.appendBefore(b, texts); texts.Version() == link.Version {
		b = append(b, newField...)
	}
	return b
}

func (r *Request) appendBefore(`

const nextDecoder = `func (d *decoder) finish() error {
	if string(d.rest) == newField {
		d.rest = nil
	}`

// buildNextRelease returns a program of the next level, with another wire, a new step and a new function.
func buildNextRelease(t *testing.T) (program string) {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, change := range []plantedBug{
		{file: "internal/link/handshake.go", old: "\tVersion       = ", new: "\tVersion = 1 + "},
		{file: "internal/shardwire/codec.go", old: "func (r *Request) AppendWith(", new: nextWire},
		{file: "internal/shardwire/fields.go", old: "func (d *decoder) finish() error {", new: nextDecoder},
	} {
		change.plant(t, dir, replaced)
	}
	for name, sql := range map[string]string{
		"steps/9_z_next.sql": "CREATE TABLE sluice.next_release AS SELECT 'installed' AS state;",
		"9_next.sql":         "CREATE FUNCTION sluice.next_state() RETURNS text LANGUAGE sql RETURN (SELECT state FROM sluice.next_release);",
	} {
		path, err := filepath.Abs("../../internal/catalog/sql/" + name)
		testcluster.Check(t, err)
		replaced[path] = filepath.Join(dir, filepath.Base(name))
		testcluster.Check(t, os.WriteFile(replaced[path], []byte(sql), 0o644))
	}
	return buildOver(t, writeOverlay(t, dir, replaced))
}

var keptIn = regexp.MustCompile(`the logs and the record are in (.*)`)

//test:load
func TestRollingUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("needs a cluster")
	}
	old, err := testcluster.Program(false)
	testcluster.Check(t, err)
	next := buildNextRelease(t)
	report, output := run(t, old, "--shards 2 --clients 6 --exporters 1 --bulk-mb 0 --faults none --duration 1s --keep --upgrade-to "+next)
	if len(report.Violations) > 0 {
		t.Fatal(output)
	}
	for _, kind := range []string{"upgrade-node", "downgrade-node", "upgrade-cluster"} {
		figures := report.Faults[kind]
		if figures == nil || len(figures.Outages) == 0 {
			t.Fatalf("%s has struck no primary:\n%s", kind, output)
		}
		if t.Log(kind, "stopped shards for", figures.Outages); *timed && slices.Max(figures.Outages) > 2 {
			t.Fail()
		}
	}

	dir := keptIn.FindStringSubmatch(output)[1]
	cluster, err := local.Open(dir)
	testcluster.Check(t, err)
	defer func() { testcluster.Check(t, cluster.Down()) }()
	if output, err := exec.Command(next, "up", "--dir", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for shard := range 2 {
		testcluster.Eventually(t, "the new level, and a primary of shard "+strconv.Itoa(shard), func() bool {
			status := cluster.Status(t.Context())
			primary, serves := status.Primary(shard)
			if !serves || status.Rollout == nil || status.Rollout.Level.Current != link.Version+1 {
				return false
			}
			testcluster.Dial(t, cluster.SocketDSN(primary)).Want("installed", "SELECT sluice.next_state() FROM sluice.release WHERE described = installed")
			return true
		})
	}
}
