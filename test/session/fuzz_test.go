package session

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	rounds = flag.Int("rounds", 25, "how many random conversations to compare with PostgreSQL")
	seed   = flag.Uint64("seed", 1, "the first seed of those conversations")
)

var randomStatements = []string{
	"begin", "begin", "commit", "commit", "rollback", "commit and chain", "savepoint a", "savepoint b", "rollback to a", "release a", "rollback to b",
	"select v from t where k = #", "select k from t where k > # order by k", "select count(*) from t", "select 1 / (k - #) from t where k = 3",
	"insert into t values (#, 'new')", "insert into t values (1#, 'a'), (2#, 'b') returning k", "update t set v = v || '!' where k = #", "delete from t where k > #",
	"set application_name = 'n#'", "set local application_name = 'l#'", "reset application_name", "show application_name",
	"declare c no scroll cursor for select * from t order by k", "declare h no scroll cursor with hold for select * from t order by k",
	"fetch 2 c", "fetch h", "move 1 c", "close c", "close h",
	"prepare s as select k from t order by k", "execute s", "deallocate s", "selec",
}

func randomStatement(r *rand.Rand) string {
	return strings.ReplaceAll(randomStatements[r.IntN(len(randomStatements))], "#", fmt.Sprint(r.IntN(9)))
}

// conversation returns random messages whose answers PostgreSQL fixes.
func conversation(r *rand.Rand) (lines []string) {
	statement := func() string { return randomStatement(r) }
	for range 40 {
		switch n := r.IntN(20); {
		case n < 4:
			lines = append(lines, "S", "Q "+statement())
		case n < 7:
			lines = append(lines, "S", "Q "+statement()+"; "+statement()+"; "+statement())
		case n < 14:
			lines = append(lines, "X "+statement())
		case n < 16:
			lines = append(lines, "P - select k from t order by k", "B p -", "E p 2")
		default:
			lines = append(lines, []string{"S", "S", "H", "E p 3", "CP p", "CS s", "DS s", "DP p"}[r.IntN(8)])
		}
	}
	return lines
}

func TestRandomConversationsMatchPostgres(t *testing.T) {
	plain := besidePostgres(t)
	for n := *seed; n < *seed+uint64(*rounds) && !t.Failed(); n++ {
		lines := conversation(rand.New(rand.NewPCG(n, 0)))
		if compare(t, plain, lines); t.Failed() {
			t.Logf("seed %d:\n%s", n, strings.Join(lines, " | "))
		}
	}
}

// No transaction here has a result before its last batch, so however often it conflicts, the client must not notice.
func TestReplaysAreInvisible(t *testing.T) {
	plain := besidePostgres(t)
	const flaky = "create function flaky() returns int language plpgsql as $$ begin if random() < %v then raise serialization_failure; end if; return 1; end $$"
	c := connect(t, 0)
	testcluster.Dial(t, plain).Run(flaky, 0)
	c.Run(flaky, 0.4)
	defer c.Run("drop function flaky")
	retries := c.Stat("silent_retries")
	for n := *seed; n < *seed+uint64(*rounds) && !t.Failed(); n++ {
		r := rand.New(rand.NewPCG(n, 2))
		var lines []string
		for range 8 {
			if r.IntN(2) == 0 {
				lines = append(lines, "Q begin; savepoint a; set application_name = 'before'", "P - select k from t order by k", "B p -", "S")
			}
			var statements []string
			for len(statements) < 6 {
				// Those that nearly always fail would end the batch too soon.
				if s := randomStatement(r); r.IntN(4) == 0 || !slices.Contains(failing, strings.Fields(s)[0]) {
					statements = append(statements, s)
				}
			}
			statements[r.IntN(6)], statements[r.IntN(6)] = "select flaky()", "select flaky()"
			if r.IntN(2) == 0 {
				lines = append(lines, "Q "+strings.Join(statements, "; "), "Q commit")
				continue
			}
			for _, s := range statements {
				lines = append(lines, "X "+s)
			}
			lines = append(lines, "E p 2", "X select flaky()", "S", "Q commit")
		}
		if compare(t, plain, append(lines, "Q select * from t order by k")); t.Failed() {
			t.Logf("seed %d:\n%s", n, strings.Join(lines, " | "))
		}
	}
	if n := c.Stat("silent_retries") - retries; n < *rounds {
		t.Errorf("only %d silent retries", n)
	} else {
		t.Logf("%d silent retries", n)
	}
}

var failing = []string{"selec", "release", "close", "deallocate", "execute", "fetch", "move", "rollback"}

// Damaged input may end its session, but must neither hang it nor make the gateway panic.
func TestDamagedConversations(t *testing.T) {
	c := connect(t, 0)
	c.Run(createT + "; select create_distributed_table('t', 'k')")
	defer c.Run("drop table t")
	scripts := readScripts(t)
	for n := *seed; n < *seed+5*uint64(*rounds); n++ {
		r := rand.New(rand.NewPCG(n, 1))
		var input []byte
		for _, line := range scripts[r.IntN(len(scripts))].lines {
			if message, err := encode(nil, line); err == nil && !strings.Contains(line, "sleep") && !strings.Contains(line, "create ") {
				input = append(input, message...)
			}
		}
		for range 1 + r.IntN(4) {
			input[r.IntN(len(input))] = []byte{0, 1, 0xff, '$', '\'', byte(r.Uint32())}[r.IntN(6)]
		}
		conn := dial(t, cluster.DSNs()[0]+"?sslmode=disable").conn.(*net.TCPConn)
		_ = conn.SetDeadline(time.Now().Add(testcluster.Patience))
		_, _ = conn.Write(input) // the gateway may already have hung up
		_ = conn.CloseWrite()
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			t.Fatalf("seed %d: the session hangs on %q", n, input)
		}
		_ = conn.Close()
	}
	log, err := os.ReadFile(cluster.LogFile("gateway-0"))
	if _, stack, panicked := strings.Cut(string(log), "panicked"); err != nil || panicked {
		t.Fatalf("%v %.3000s", err, stack)
	}
	c.Await("0", "select value from sluice.stats where name = 'spilled_bytes'")
}
