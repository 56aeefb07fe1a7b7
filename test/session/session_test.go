package session

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func dsnFor(t *testing.T, gateway int, role, password, query string) string {
	u, err := url.Parse(cluster.DSNs()[gateway])
	if err != nil {
		t.Fatal(err)
	}
	if u.RawQuery = query; role != "" {
		u.User = url.UserPassword(role, password)
	}
	return u.String()
}

func wantRefusal(t *testing.T, code, dsn string) {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), dsn)
	if err == nil {
		_ = conn.Close(t.Context())
	}
	if testcluster.SQLState(err) != code {
		t.Fatalf("got %v, want SQLSTATE %s", err, code)
	}
}

func TestLoginByANameThatPostgresCutsShort(t *testing.T) {
	c, name := connect(t, 0), strings.Repeat("n", 70)
	c.Run("create role %s login password 'p'", name)
	defer c.Run("drop role %s", name)
	testcluster.Dial(t, dsnFor(t, 1, name, "p", "")).Want(name[:63], "select current_user")
}

func TestBothViewsOfRolesShowReplication(t *testing.T) {
	c := connect(t, 0)
	c.Run("create role follower login replication; create role bystander login")
	defer c.Run("drop role follower, bystander")
	c.Want("f|f; t|t", `select userepl, rolreplication from pg_user join pg_roles on oid = usesysid where usename = 'bystander';
		select userepl, rolreplication from pg_user join pg_roles on oid = usesysid where usename = 'follower'`)
}

func TestLogin(t *testing.T) {
	c := connect(t, 0)
	c.Run("create role ann login password 'first'; alter role ann set work_mem = '7MB'; alter role ann set default_transaction_isolation = 'read committed'")
	defer c.Run("drop role ann")

	// Another gateway knows of each change at once.
	ann := testcluster.Dial(t, dsnFor(t, 1, "ann", "first", "sslmode=require&channel_binding=require"))
	ann.Want("ann 7MB", "select current_user || ' ' || current_setting('work_mem')")
	ann.Want("read committed", "show transaction_isolation")
	c.Run("alter role ann password 'second'")
	wantRefusal(t, "28P01", dsnFor(t, 1, "ann", "first", ""))

	ann = testcluster.Dial(t, dsnFor(t, 1, "ann", "second", "sslmode=disable&max_protocol_version=3.2&timezone=asia/tokyo&options=-c%20work_mem%3D9MB%20--search-path%3Da,%5C%20b"))
	ann.Want("9MB a, b Asia/Tokyo", "set work_mem = 64; reset all; select concat_ws(' ', current_setting('work_mem'), current_setting('search_path'), current_setting('timezone'))")

	wantRefusal(t, "28P01", dsnFor(t, 1, "nobody", "second", ""))
	wantRefusal(t, "28P01", dsnFor(t, 1, "postgres", "second", ""))
	wantRefusal(t, "3D000", dsnFor(t, 1, "ann", "second", "dbname=other"))
	wantRefusal(t, "42704", dsnFor(t, 1, "ann", "second", "nothing=1"))
	wantRefusal(t, "0A000", dsnFor(t, 1, "ann", "second", "client_encoding=SJIS"))
	c.Run("alter role ann valid until '2001-01-01'")
	wantRefusal(t, "28P01", dsnFor(t, 1, "ann", "second", ""))
	c.Run("alter role ann nologin valid until 'infinity'")
	wantRefusal(t, "28000", dsnFor(t, 1, "ann", "second", ""))
}

func TestRolesStayApart(t *testing.T) {
	c := connect(t, 0)
	c.Run("create role bob login password 'bob'; create role clerk; grant clerk to bob")
	defer c.Run("drop role bob, clerk")
	bob := testcluster.Dial(t, dsnFor(t, 0, "bob", "bob", ""))
	bob.Want("clerk", "set role clerk; reset all; select current_user")
	bob.Want("bob", "reset role; select current_user")
	bob.Fails("42501", "set role sluice")
	bob.Fails("42501", "set session authorization sluice")
	bob.Fails("42501", "set session_replication_role = replica")
	bob.Fails("42501", fmt.Sprintf("select sluice.terminate_session(%d)", c.PgConn().PID()))
	bob.Want("t", "select query is null and transaction_id is null from sluice.sessions where pid = %d", c.PgConn().PID())
}

func TestSettingsNeitherLeakNorWeaken(t *testing.T) {
	a, b := connect(t, 0), connect(t, 0)
	initial := b.Run("show work_mem")
	a.Run("set app.tenant = 'a'; set work_mem = '77MB'; set synchronous_commit = off")
	const settings = "select concat_ws('/', coalesce(current_setting('app.tenant', true), ''), current_setting('work_mem'))"
	for range 20 {
		a.Want("a/77MB", settings)
		b.Want("/"+initial, settings)
	}
	a.Want("1; 1", "create sequence counter; select nextval('counter'); select currval('counter')")
	defer a.Run("drop sequence counter")
	b.Fails("0A000", "select currval('counter')")
	b.Fails("0A000", "select lastval()")
	a.Want("on", "show synchronous_commit")
	a.Fails("0A000", "set standard_conforming_strings = off")
	a.Fails("42704", "set sluice.nothing = 1")
	a.Fails("22023", "set sluice.result_buffer = '1TB'")
	a.Want("1MB", "set sluice.result_buffer = '1024 KiB'; show sluice.result_buffer")
}

func TestTransactionIDs(t *testing.T) {
	c, other := connect(t, 0), connect(t, 1)
	c.Run("create table ids (k int); select create_distributed_table('ids', 'k')")
	defer c.Run("drop table ids")
	w := dial(t, cluster.DSNs()[0])
	for _, test := range []struct {
		lines    []string
		outcomes []string // of the ids that the lines use up
	}{
		{[]string{"P - select 1", "DS -", "S"}, nil},
		{[]string{"P - selec", "S"}, nil},
		{[]string{"Q ;"}, nil},
		{[]string{"Q select count(*) from ids"}, nil},
		{[]string{"X select count(*) from ids", "H", "S"}, nil},
		{[]string{"X select count(*) from ids", "H", "X delete from ids", "S"}, []string{"committed"}},
		{[]string{"P - delete from missing", "DS -", "S"}, nil},
		{[]string{"X delete from missing", "S"}, []string{"aborted"}},
		{[]string{"X table missing", "X delete from ids", "S"}, []string{"aborted"}},
		{[]string{"X select 1/0", "P d delete from ids", "H", "B p d", "E p", "S"}, []string{"aborted"}},
		{[]string{"P - delete from ids where k = $1", "B - -", "E -", "S"}, []string{"aborted"}},
		{[]string{"Q select sluice.transaction_id()"}, []string{"committed"}},
		{[]string{"Q select 1, sluice.transaction_id()"}, []string{"committed"}},
		{[]string{"Q delete from ids where k = 1"}, []string{"committed"}},
		{[]string{"Q begin; insert into ids values (1); rollback; insert into ids values (1), (2), (3)"}, []string{"aborted", "committed"}},
		{[]string{"Q begin; select 1/0", "Q commit"}, []string{"aborted"}},
		{[]string{"Q begin; delete from ids; commit and chain", "Q commit"}, []string{"committed", "aborted"}},
		{[]string{"X selec", "S", "X insert into ids values (4)", "S"}, []string{"committed"}},
		{[]string{"X select 1/0", "X select 1", "H", "X select 2", "S"}, nil},
	} {
		id := w.id
		for _, line := range test.lines {
			if w.send(line); line == "S" || line[0] == 'Q' {
				w.until("Z")
			}
		}
		for _, outcome := range test.outcomes {
			if got := other.Run("select sluice.transaction_outcome('%s')", id); got != outcome {
				t.Errorf("%q: %s reads as %s, want %s", test.lines, id, got, outcome)
			}
			id = testcluster.Later(id, 1)
		}
		if w.id != id {
			t.Fatalf("%q: the next id is %s, want %s", test.lines, w.id, id)
		}
	}

	// A lookup stops an unused id from committing, and only that one.
	other.Want("aborted", "select sluice.transaction_outcome('%s')", c.ID())
	c.Fails("40001", "insert into ids values (5)")
	c.Want("1", "insert into ids values (5); select count(*) from ids where k = 5")
	other.Fails("22023", "select sluice.transaction_outcome('nonsense')")
}

func TestCancelAndTerminate(t *testing.T) {
	operator, c := connect(t, 0), connect(t, 0)
	sleep := func(want string, stop func()) {
		t.Helper()
		done := make(chan error)
		go func() { _, err := c.Try("select pg_sleep(100)"); done <- err }()
		operator.Await("1", "select count(*) from sluice.transactions where pid = %d and state = 'active'", c.PgConn().PID())
		stop()
		if err := <-done; testcluster.SQLState(err) != want {
			t.Fatalf("got %v, want SQLSTATE %s", err, want)
		}
	}
	request := func() {
		if err := c.PgConn().CancelRequest(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	sleep("57014", request)
	request() // while idle, it does nothing
	c.Want(fmt.Sprint(c.PgConn().PID()), "select pg_backend_pid()")
	sleep("57014", func() { operator.Want("t", "select sluice.cancel_session(%d)", c.PgConn().PID()) })
	sleep("57P01", func() { operator.Want("t", "select sluice.terminate_session(%d)", c.PgConn().PID()) })
	operator.Await("f", "select sluice.terminate_session(%d)", c.PgConn().PID())
}

func TestCancelWhileWaitingForCopyData(t *testing.T) {
	operator := connect(t, 0)
	operator.Run("create table waiting (k int)")
	defer operator.Run("drop table waiting")
	w := dial(t, cluster.DSNs()[0])
	w.send("Q copy waiting from stdin")
	w.until("G")
	operator.Run("select sluice.cancel_session(%d)", w.pid)
	w.expect("E 57014", "Z I")
	w.send("d 1", "c", "Q select count(*) from waiting")
	w.expect("T", "D 0", "C SELECT 1", "Z I")
}

func TestTimeoutsEndTheSession(t *testing.T) {
	for sql, code := range map[string]string{
		"set idle_session_timeout = 50":                                    "57P05",
		"set idle_in_transaction_session_timeout = 50; begin":              "25P03",
		"set transaction_timeout = 50; begin; select pg_sleep(100)":        "25P04",
		"set transaction_timeout = 50; set statement_timeout = 1e6; begin": "25P04",
	} {
		w := dial(t, cluster.DSNs()[0])
		w.send("Q " + sql)
		if got := w.until("E"); !strings.HasPrefix(got[len(got)-1], "E "+code+" FATAL") {
			t.Errorf("%s: got %q", sql, got)
		}
	}
}

func TestSchemaChangesOnAnotherGateway(t *testing.T) {
	c := connect(t, 1)
	c.Run("create table moving (a int); insert into moving values (1)")
	defer c.Run("drop table moving")
	w := dial(t, cluster.DSNs()[0])
	w.send("X select * from moving", "S")
	w.expect("1", "2", "T", "D 1", "C SELECT 1", "Z I")
	c.Run("alter table moving add column b int default 2")
	w.send("X select * from moving", "S")
	w.expect("1", "2", "T a:1:23:4:-1:0 b:2:23:4:-1:0", "D 1 2", "C SELECT 1", "Z I")
	c.Run("alter table moving drop column a")
	w.send("P s select * from moving", "DS s", "S")
	w.expect("1", "t \x00\x00", "T b:2:23:4:-1:0", "Z I")
}
