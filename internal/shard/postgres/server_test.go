package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/wal"
	"github.com/sluicedb/sluice/test/ports"
)

var key = secret.Generate()

func init() { readPatience = time.Hour }

// member is a real PostgreSQL, in a directory too long for a socket and closed to other users.
type member struct {
	*Server
	t     *testing.T
	ctx   context.Context
	index int
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func options(t *testing.T) Options {
	t.Helper()
	if testing.Short() {
		t.Skip("needs PostgreSQL")
	}
	closed := t.TempDir()
	check(os.Chmod(closed, 0o700))
	return Options{
		Install: must(Find("")), Dir: filepath.Join(closed, strings.Repeat("a long 'name'/", 100)), Listen: ports.Addr(ports.For(t, 1)),
		Database: "postgres", Replicated: true, Guarded: true, Secret: key, SharedBuffers: "16MB", MaxWALMB: 32, MaxConnections: 20,
	}
}

func open(t *testing.T, index int, o Options) *member {
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute) // for a whole test, so that a hang fails
	t.Cleanup(cancel)
	// Operators may not set this, but the bounds must bear the images that it logs.
	const checking = "wal_consistency_checking=all"
	given := o.Settings
	o.Settings = slices.DeleteFunc(slices.Clone(given), func(setting string) bool { return setting == checking })
	m := &member{must(Open(ctx, o)), t, ctx, index}
	if m.Settings = given; slices.Contains(given, checking) {
		m.settings["wal_consistency_checking"] = "all"
	}
	t.Cleanup(m.Close)
	return m
}

// pair returns the primary of term 2 and a fenced copy of it.
func pair(t *testing.T, first, second Options) (primary, standby *member) {
	primary, standby = open(t, 0, first), open(t, 1, second)
	check(primary.Init(primary.ctx))
	primary.promote(2)
	upstream, _ := standby.admittedBy(primary, 2)
	check(standby.Copy(standby.ctx, upstream))
	standby.fence()
	return primary, standby
}

func (m *member) fence() wal.Position { return must(m.Fence(m.ctx)) }

func (m *member) promote(term uint64) wal.History { return must(m.Promote(m.ctx, m.fence(), term)) }

func (m *member) admittedBy(primary *member, term uint64) (Upstream, wal.LSN) {
	slot := Slot{Member: m.index, Term: term, Incarnation: 1}
	return Upstream{primary.Listen, slot}, must(primary.Admit(m.ctx, slot))
}

// follow returns once m has caught up, and leaves it attached.
func (m *member) follow(primary *member, term uint64) error {
	if isAttached := m.relayEnd.Load() != nil; isAttached {
		m.fence()
	}
	upstream, target := m.admittedBy(primary, term)
	history := must(primary.readHistory(primary.latest.Load().system, term))
	caughtUp := errors.New("caught up")
	err := m.Follow(m.ctx, upstream, history, func(ctx context.Context) error {
		return cmp.Or(primary.Log().AwaitReplay(ctx, upstream.Slot.String(), target), caughtUp)
	})
	if errors.Is(err, caughtUp) {
		return nil
	}
	return err
}

func (m *member) session() *pgconn.PgConn {
	conn := must(m.connect(m.ctx, ""))
	m.t.Cleanup(func() { _ = conn.Close(m.ctx) })
	return conn
}

func (m *member) sql(sql string) string {
	conn := m.session()
	defer conn.Close(m.ctx)
	return strings.Join(must(query(m.ctx, conn, sql)), ",")
}

// afterOthers first waits for the node's own queries, whose snapshots would keep a VACUUM from its work.
func (m *member) afterOthers(sql string) {
	next := m.sql("SELECT pg_snapshot_xmax(pg_current_snapshot())::xid")
	check(poll(m.ctx, func() (bool, error) {
		return m.sql("SELECT count(*) FROM pg_stat_activity WHERE age(backend_xmin) > age('"+next+"'::xid)") == "0", nil
	}))
	m.sql(sql)
}

func (m *member) expect(sql, want string) {
	m.t.Helper()
	if got := m.sql(sql); got != want {
		m.t.Fatalf("%s gave %q, want %q", sql, got, want)
	}
}

func TestFailoverAndRewind(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	check(b.follow(a, 2))
	check(a.Barrier(a.ctx, 2))
	a.sql("CREATE TABLE t (v text); INSERT INTO t VALUES ('kept')")
	check(a.Log().Sync(a.ctx))
	a.expect("SELECT upper('é'), 'Z' < 'a'", "É,t")

	fenced := b.fence()
	a.sql("INSERT INTO t VALUES ('lost')")
	// WAL leaves at once only if somebody waits for it.
	pushing, stopPushing := context.WithTimeout(a.ctx, 500*time.Millisecond)
	defer stopPushing()
	if a.Log().Sync(pushing) == nil {
		t.Fatal("a fenced standby acknowledged a commit")
	}
	if again := b.fence(); again != fenced {
		t.Fatalf("a fenced standby moved from %v to %v", fenced, again)
	}
	// An attempt at term 5 leaves its placeholders behind.
	check(b.fillHistory(fenced, 5))
	b.Stop(0)
	history := b.promote(7)
	b.expect("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)", "00000007")

	check(syscall.Kill(a.PID(), syscall.SIGKILL))
	if at := a.fence(); history.Contains(at) || !history.Contains(fenced) {
		t.Fatalf("history %+v, old primary at %v, fork at %v", history, at, fenced)
	}
	upstream, _ := a.admittedBy(b, 7)
	check(a.Rewind(a.ctx, upstream, fenced.LSN))
	a.fence()
	check(a.follow(b, 7))
	check(b.Barrier(b.ctx, 7))
	a.expect("SELECT string_agg(v, ' ') FROM t", "kept")

	// Once a later incarnation is admitted, this one's acknowledgements no longer count.
	must(b.Admit(b.ctx, Slot{Member: a.index, Term: 7, Incarnation: 2}))
	if _, err := b.Admit(b.ctx, upstream.Slot); err == nil {
		t.Error("an earlier incarnation was admitted again")
	}
	short, cancel := context.WithTimeout(b.ctx, 500*time.Millisecond)
	defer cancel()
	if err := b.Log().Sync(short); err == nil {
		t.Error("a commit went through a replaced member")
	}
}

// A primary that dies under a bulk load often leaves its standbys' logs ending at a segment's end, within a record.
func TestStandbyWithARecordTornAcrossSegmentsFollowsTheNextPrimary(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql("CREATE TABLE t (v text)")
	a.sql(fmt.Sprintf("SELECT pg_logical_emit_message(true, 'torn', repeat('x', %d))", segmentMB<<20))
	last := a.sql("SELECT pg_walfile_name(pg_current_wal_flush_lsn())")
	a.Stop(0)
	b.Stop(0)
	// The rest of the record stands for WAL that was never written.
	a.wrote.Store(nil)
	check(a.root.RemoveAll(writtenMark))
	for _, name := range must(a.listWAL()).names[2] {
		if path := walDir + "/" + name; name >= last && !strings.HasSuffix(name, ".history") {
			check(a.root.Remove(path))
		} else {
			check(b.write(path, string(must(a.root.ReadFile(path))), false))
		}
	}
	at := a.fence()
	if history := b.promote(3); !history.Contains(at) {
		t.Fatalf("%v is not on %+v", at, history)
	}
	b.sql("INSERT INTO t VALUES ('after')")
	check(a.follow(b, 3))
	a.expect("SELECT v FROM t", "after")
}

// Until its first checkpoint, a promoted server's control file says that its files are consistent at the promotion.
func TestPrimaryThatTruncatedATableBeforeItsFirstCheckpointRecovers(t *testing.T) {
	o := options(t)
	o.Replicated = false
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) v")
	// Changes come without images of their pages after a promotion too, but less predictably.
	a.sql("ALTER SYSTEM SET full_page_writes = off")
	a.sql("SELECT pg_reload_conf()")
	a.sql("CHECKPOINT")
	a.sql("DELETE FROM t WHERE v > 10")
	a.sql("CREATE TABLE slow_to_checkpoint AS SELECT generate_series(1, 100000)")
	a.Stop(0)
	a.promote(3)
	a.sql("VACUUM t")
	a.sql("INSERT INTO t VALUES (0)")
	a.Stop(0)
	a.promote(4)
	a.expect("SELECT count(*), pg_relation_size('t') FROM t", "11,8192")
}

// Such a standby takes no connections, so it cannot be asked where it is.
func TestStandbyWithOverflowedSubtransactionsReportsAndLeads(t *testing.T) {
	o := options(t)
	o.Replicated = false
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE t (v int)")
	must(query(a.ctx, a.session(), "BEGIN;"+strings.Repeat("SAVEPOINT s; INSERT INTO t VALUES (0);", 100)))
	a.sql("CHECKPOINT")
	a.sql("INSERT INTO t VALUES (1)")
	end := must(wal.ParseLSN(a.sql("SELECT pg_current_wal_flush_lsn()")))
	a.Stop(0)

	at := a.fence()
	if state, _ := a.running.Load().log.current(); state.readable {
		t.Fatal("the standby takes connections, so this test no longer tests anything")
	}
	if at.Timeline != 2 || at.LSN < end {
		t.Fatalf("position %v, but the log reached %v", at, end)
	}
	if history := must(a.Promote(a.ctx, at, 3)); history.Forks[1].At != at.LSN {
		t.Fatalf("position %v, but history %+v", at, history)
	}
	a.expect("SELECT count(*), sum(v) FROM t", "1,1")
}

func TestStrandedDamagedAndEmpty(t *testing.T) {
	lower := options(t)
	lower.MaxConnections = 15 // less than its primary has
	a, b := pair(t, options(t), lower)
	for range 14 {
		a.sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
	}
	// The WAL of a member that is away is let go at a pulse, and so is what the tracker has read.
	holding := fmt.Sprintf(`SELECT count(*) FROM pg_replication_slots
		WHERE slot_name <> '%s' OR pg_current_wal_lsn() - restart_lsn > %d`, trackerSlot, a.MaxWALMB<<20/4)
	check(poll(a.ctx, func() (bool, error) {
		return a.sql(holding) == "0", nil
	}))
	a.sql("CHECKPOINT")
	if files := must(a.listWAL()); len(files.names[2]) > 2*a.MaxWALMB/segmentMB {
		t.Errorf("the primary keeps %d WAL files", len(files.names[2]))
	}
	if err := b.follow(a, 2); !errors.Is(err, ErrStranded) {
		t.Fatalf("following gave %v", err)
	}

	b.Stop(0)
	for _, name := range must(b.listWAL()).names[2] {
		check(b.root.Remove(walDir + "/" + name))
	}
	if _, err := b.Fence(b.ctx); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a member without WAL gave %v", err)
	}
	check(b.write(rewindMark, "", true))
	if at := b.fence(); !at.Empty() || b.exists(dataDir) {
		t.Fatalf("an interrupted rewind left position %v", at)
	}
}

func TestReplicationOffLoopbackIsEncrypted(t *testing.T) {
	outward := func() Options {
		o := options(t)
		// IsLoopback does not know this spelling, so the test gets TLS without leaving the machine.
		o.Listen, o.Encrypt = strings.Replace(o.Listen, "127.0.0.1", "LOCALHOST", 1), true
		return o
	}
	a, b := pair(t, outward(), outward())
	check(b.follow(a, 2))
	check(b.checkpointOn(b.ctx, Upstream{Addr: a.Listen}))
	check(a.Barrier(a.ctx, 2))
	relayed := must(b.logInUpstream(b.ctx, Upstream{Addr: a.Listen}))
	defer relayed.Conn.Close()
	if _, isEncrypted := relayed.Conn.(*tls.Conn); !isEncrypted {
		t.Errorf("WAL comes by a %T", relayed.Conn)
	}
	if binding := relayed.Config.ChannelBinding; binding != "require" {
		t.Errorf("its channel binding is %q", binding)
	}
	conn := must(pgconn.Connect(a.ctx, endpoint(a.Listen)+" password="+a.password()))
	defer conn.Close(a.ctx)
	if version := conn.Conn().(*tls.Conn).ConnectionState().Version; version != tls.VersionTLS13 {
		t.Errorf("TLS version %x", version)
	}
	if _, err := pgconn.Connect(a.ctx, endpoint(a.Listen)+" password=wrong"); err == nil {
		t.Error("logged in with a wrong password")
	}
}

func TestMistakesAreRefusedAtOnce(t *testing.T) {
	taken := must(net.Listen("tcp", ports.Addr(ports.For(t, 1))))
	defer taken.Close()
	for want, mistake := range map[string]func(*Options){
		"fsync cannot":                     func(o *Options) { o.Settings = []string{" FSYNC = off"} },
		"synchronous_standby_names cannot": func(o *Options) { o.Settings = []string{"synchronous_standby_names="} },
		"include cannot":                   func(o *Options) { o.Settings = []string{"include=/etc/mine.conf"} },
		"not of the form":                  func(o *Options) { o.Settings = []string{"work_mem=1MB'\nfsync='off"} },
		"unrecognized configuration":       func(o *Options) { o.Settings = []string{"no_such_setting=1MB"} },
		"invalid value":                    func(o *Options) { o.SharedBuffers = "lots' fsync = 'off" },
		"already in use":                   func(o *Options) { o.Listen = taken.Addr().String() },
		"data of PostgreSQL 14": func(o *Options) {
			check(os.MkdirAll(filepath.Join(o.Dir, dataDir), 0o700))
			check(os.WriteFile(filepath.Join(o.Dir, dataDir, "PG_VERSION"), []byte("14\n"), 0o600))
		},
	} {
		o := options(t)
		mistake(&o)
		if _, err := Open(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
