package session

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

var (
	rounds = flag.Int("rounds", 60, "how many random conversations to compare with PostgreSQL")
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

// conversation returns random messages whose answers PostgreSQL fixes.
func conversation(r *rand.Rand) (lines []string) {
	statement := func() string {
		return strings.ReplaceAll(randomStatements[r.IntN(len(randomStatements))], "#", fmt.Sprint(r.IntN(9)))
	}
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

// Damaged input may end its session, but must neither hang it nor make the gateway panic.
func TestDamagedConversations(t *testing.T) {
	c := connect(t, 0)
	c.run(createT + "; select create_distributed_table('t', 'k')")
	defer c.run("drop table t")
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
		_ = conn.SetDeadline(time.Now().Add(patience))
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
	c.await("0", "select value from sluice.stats where name = 'spilled_bytes'")
}
