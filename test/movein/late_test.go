package movein_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// delay is a relay that holds back the first message with some text, as a paused gateway or a partition would.
type delay struct {
	t         *testing.T
	dsn, text string
	holds     atomic.Bool
	release   chan struct{}
	// ended is set once the server has answered that message.
	ended atomic.Bool
}

func delayed(t *testing.T, dsn, text string) *delay {
	config, err := pgconn.ParseConfig(dsn)
	testcluster.Check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	d := &delay{t: t, text: text, release: make(chan struct{}), dsn: fmt.Sprintf("host=127.0.0.1 port=%d sslmode=disable dbname=%s user=%s password='%s'",
		listener.Addr().(*net.TCPAddr).Port, config.Database, config.User, config.Password)}
	network, address := pgconn.NetworkAddress(config.Host, config.Port)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial(network, address); err == nil {
				go d.relay(client, server)
			}
		}
	}()
	return d
}

func (d *delay) relay(client, server net.Conn) {
	defer server.Close()
	answers := make(chan struct{})
	go func() {
		defer close(answers)
		_, _ = io.Copy(client, server)
		_ = client.Close()
	}()
	for buffer := make([]byte, 1<<16); ; {
		n, err := client.Read(buffer)
		if err != nil {
			return
		}
		if bytes.Contains(buffer[:n], []byte(d.text)) && d.holds.CompareAndSwap(false, true) {
			select {
			case <-d.release:
			case <-d.t.Context().Done():
				return
			}
			// It takes all answers itself, since the client has gone.
			_ = server.SetReadDeadline(longAgo)
			<-answers
			_ = server.SetReadDeadline(never)
			_, _ = server.Write(buffer[:n])
			awaitReady(server)
			d.ended.Store(true)
			return
		}
		_, _ = server.Write(buffer[:n])
	}
}

var longAgo, never = time.Unix(1, 0), time.Time{}

func awaitReady(server net.Conn) {
	for answers := pgproto3.NewFrontend(server, server); ; {
		message, err := answers.Receive()
		if _, ready := message.(*pgproto3.ReadyForQuery); ready || err != nil {
			return
		}
	}
}

func (d *delay) deliver() {
	close(d.release)
	testcluster.Eventually(d.t, "the answer to the late message", d.ended.Load)
}

// signalled runs a command until it has sent the delayed message, and then signals it. Wait returns once it has ended.
func (m move) signalled(d *delay, signal os.Signal, flag string) (wait func()) {
	command := m.command(flag)
	var said strings.Builder
	command.Stdout, command.Stderr = &said, &said
	testcluster.Check(m.t, command.Start())
	testcluster.Eventually(m.t, "the message with "+d.text, d.holds.Load)
	testcluster.Check(m.t, command.Process.Signal(signal))
	return func() { m.t.Log(command.Wait(), &said) }
}

// cutOff ends a command whose message to the cluster is still under way.
func (m move) cutOff(flag, text string, signal os.Signal) *delay {
	d := delayed(m.t, m.to, text)
	m.to = d.dsn
	m.signalled(d, signal, flag)()
	return d
}

const (
	oneTable  = "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES"
	addRow    = "INSERT INTO t DEFAULT VALUES"
	countRows = "SELECT count(*) FROM t"
)

func TestLateMessagesOfDeadCommandsChangeNothing(t *testing.T) {
	m, old, cluster := start(t, oneTable, "")
	var late []*delay
	for _, text := range []string{"TRUNCATE ", "SET phase = 'building", "pg_drop_replication_slot", "SELECT setval"} {
		late = append(late, m.cutOff("--switch", text, os.Kill))
	}
	m.must("--switch")
	cluster.Run(addRow)
	for _, d := range late {
		d.deliver()
	}
	cluster.Run(addRow)
	m.must("--back")
	old.Want("3", countRows)
}

func TestAnInterruptAtTheLastCommitLeavesOneSideTakingWrites(t *testing.T) {
	m, old, cluster := start(t, oneTable, "")
	late := m.cutOff("--switch", "SET phase = 'switched", os.Interrupt)
	old.Run(addRow)
	late.deliver()
	m.must("--switch")
	cluster.Want("2", countRows)

	late = m.cutOff("--back", "SET phase = 'switching back", os.Interrupt)
	cluster.Run(addRow)
	old.Fails("25006", addRow)
	late.deliver()
	m.must("--back")
	old.Want("3", countRows)
	cluster.Fails("25006", addRow)
}

func TestAnInterruptedSwitchWaitsForItsFreeze(t *testing.T) {
	m, old, _ := start(t, oneTable, "")
	late := delayed(t, m.from, "COMMENT ON FUNCTION sluice_import.frozen")
	m.from = late.dsn
	wait := m.signalled(late, os.Interrupt, "--switch")
	old.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	late.deliver()
	wait()
	old.Want("2", addRow+" RETURNING id")
}

func TestAReopeningAfterTheFinishRepeatsNoNumber(t *testing.T) {
	m, old, cluster := start(t, oneTable, "")
	m.must("--switch")
	cluster.Run(addRow)
	m.must("--compare") // which follows
	m.must("--finish")
	m.must("--reopen")
	old.Run(addRow)
	old.Want("3", countRows)
}

func TestAWayBackThatGivesUpLeavesNoTrigger(t *testing.T) {
	m, _, cluster := start(t, oneTable+"; CREATE TABLE child (id int PRIMARY KEY REFERENCES t); CREATE MATERIALIZED VIEW total AS "+countRows,
		"SELECT create_distributed_table('t', 'id');")
	m.must("--switch")
	cluster.RunEach(addRow, "REFRESH MATERIALIZED VIEW total", addRow)
	m.fails("--back", "rows of public.total")
	cluster.Run("TRUNCATE t CASCADE")
}

func TestAHangingGatewayKeepsNoWritesStopped(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	m := move{t, plainpg.Start(t), c.DSNs()[0], ""}
	old := testcluster.Dial(t, m.from)
	old.Run(oneTable)
	m.pause()
	open, wait := m.gated(old)
	testcluster.Check(t, c.Signal("gateway-0", syscall.SIGSTOP))
	defer func() { _ = c.Signal("gateway-0", syscall.SIGCONT) }()
	open()
	// The fence's triggers stay when it has been lifted.
	old.Await("t", "SELECT count(*) > 0 AND NOT sluice_import.is_fenced() FROM pg_trigger WHERE tgname = 'sluice_import_fence'")
	old.Run(addRow)
	testcluster.Check(t, c.Signal("gateway-0", syscall.SIGCONT))
	if said := wait(); !strings.Contains(said, "does not answer") || !strings.Contains(said, "switched") {
		t.Error(said)
	}
	c.Session(t, 0).Want("2", countRows)
}
