// Package movein_test runs `sluice import`.
package movein_test

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

type move struct {
	t                   *testing.T
	from, to, placement string
}

// start returns a move, and sessions on its two sides.
func start(t *testing.T, schema, placement string) (m move, old, cluster testcluster.Session) {
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Gateways: 1})
	m = move{t, plainpg.Start(t), c.DSNs()[0], placement}
	old = testcluster.Dial(t, m.from)
	old.Run(schema)
	return m, old, c.Session(t, 0)
}

func (m move) command(flags ...string) *exec.Cmd {
	program, err := testcluster.Program(false)
	testcluster.Check(m.t, err)
	file := filepath.Join(m.t.TempDir(), "placement.sql")
	testcluster.Check(m.t, os.WriteFile(file, []byte(m.placement), 0o600))
	ctx, cancel := context.WithTimeout(m.t.Context(), 3*testcluster.Patience)
	m.t.Cleanup(cancel)
	return exec.CommandContext(ctx, program, append([]string{"import", "--from", m.from, "--to", m.to, "--place", file}, flags...)...)
}

func (m move) must(flags ...string) string {
	m.t.Helper()
	out, err := m.command(flags...).CombinedOutput()
	if m.t.Logf("%s: %s", flags, out); err != nil {
		m.t.Fatal(err)
	}
	return string(out)
}

func (m move) fails(flag string, wants ...string) {
	m.t.Helper()
	out, err := m.command(flag).CombinedOutput()
	for _, want := range wants {
		if err == nil || !strings.Contains(string(out), want) {
			m.t.Errorf("%s ended with %v, and did not say %q:\n%s", flag, err, want, out)
		}
	}
}

// until starts the command, and returns once it has said something. Wait returns the rest of what it says.
func (m move) until(said string, flags ...string) (process *os.Process, wait func() string) {
	m.t.Helper()
	command := m.command(flags...)
	out, err := command.StdoutPipe()
	testcluster.Check(m.t, err)
	command.Stderr = command.Stdout
	testcluster.Check(m.t, command.Start())
	lines := bufio.NewScanner(out)
	for !strings.Contains(lines.Text(), said) {
		if m.t.Log(lines.Text()); !lines.Scan() {
			m.t.Fatalf("it ended with %v before it said %q", command.Wait(), said)
		}
	}
	return command.Process, func() string {
		var rest []string
		for lines.Scan() {
			rest = append(rest, lines.Text())
		}
		_ = command.Wait()
		return strings.Join(rest, "\n")
	}
}

const traces = `SELECT count(*) FROM (SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication UNION ALL SELECT nspname FROM pg_namespace
	UNION ALL SELECT tgname FROM pg_trigger UNION ALL SELECT evtname FROM pg_event_trigger) AS objects (name) WHERE name ~ 'sluice_import'`
