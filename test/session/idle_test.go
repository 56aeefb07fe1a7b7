package session

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/test/testcluster"
)

var idleSessions = flag.Int("idle-sessions", 500, "how many idle sessions to measure")

// memory returns gateway 1's heap and stacks in use after a collection, and its resident size.
func memory(t *testing.T) (used, resident float64) {
	var page []byte
	for _, path := range []string{"/debug/pprof/heap?gc=1", "/debug/pprof/heap?gc=1", "/metrics"} { // the second empties the pools
		response, err := http.Get("http://" + cluster.Nodes()[1].HTTPAddr + path)
		if err == nil {
			page, err = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	metric := func(name string) float64 {
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`\n` + name + ` (\S+)`).FindSubmatch(page)[1]), 64)
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
	return metric("go_memstats_heap_alloc_bytes") + metric("go_memstats_stack_inuse_bytes"), metric("process_resident_memory_bytes")
}

func TestIdleSessionsAreSmall(t *testing.T) {
	const budget = 20 << 10
	c := connect(t, 0)
	c.Run("create table idling (k int primary key, v text); select create_distributed_table('idling', 'k')")
	defer c.Run("drop table idling")
	var next atomic.Int64
	for _, mode := range []string{"disable", "require"} {
		t.Run("sslmode "+mode, func(t *testing.T) {
			dsn := restartGateway(t) + "?sslmode=" + mode
			conns := make([]*pgx.Conn, *idleSessions+50)
			open := func(conns []*pgx.Conn) {
				var group errgroup.Group
				group.SetLimit(16)
				for i := range conns {
					group.Go(func() (err error) {
						if conns[i], err = pgx.Connect(t.Context(), dsn); err != nil {
							return err
						}
						t.Cleanup(func() { _ = conns[i].PgConn().Conn().Close() })
						batch, k := &pgx.Batch{}, next.Add(2)
						batch.Queue("insert into idling values ($1, 'a'), ($2, 'b')", k, k+1)
						batch.Queue("select v from idling where k = $1", k)
						batch.Queue("select * from idling where k > $1 order by k limit 10", k)
						return conns[i].SendBatch(t.Context(), batch).Close()
					})
				}
				if err := group.Wait(); err != nil {
					t.Fatal(err)
				}
			}
			open(conns[:50]) // so that what is made once is not counted
			used, resident := memory(t)
			open(conns[50:])
			for opened := time.Now(); ; time.Sleep(time.Second) {
				usedNow, residentNow := memory(t)
				each := (usedNow - used) / float64(*idleSessions)
				if each <= budget && time.Since(opened) > 3*time.Second { // by when sessions have given back their stacks
					t.Logf("each idle session: %.0f bytes of heap and stack, %.0f resident", each, (residentNow-resident)/float64(*idleSessions))
					return
				}
				if time.Since(opened) > testcluster.Patience {
					t.Fatalf("each idle session takes %.0f bytes of heap and stack, want at most %d", each, budget)
				}
			}
		})
	}
}

func TestOpenTransactionsKeepNoParameters(t *testing.T) {
	const sessions, size = 10, 8 << 20
	setup := connect(t, 0)
	setup.Run("create table uploads (id int primary key, sum text); select create_distributed_table('uploads', 'id')")
	defer setup.Run("drop table uploads")
	value := bytes.Repeat([]byte{'x'}, size)
	before, _ := memory(t)
	for i := range sessions {
		s := connect(t, 1)
		s.Run("begin")
		defer s.Run("rollback")
		for _, sql := range []string{"insert into uploads values ($1, md5($2))", "select md5($2) from uploads where id = $1"} {
			testcluster.Check(t, s.PgConn().ExecParams(t.Context(), sql, [][]byte{fmt.Append(nil, i), value}, nil, nil, nil).Read().Err)
		}
		if i%2 == 0 {
			s.Run("insert into uploads values (%d, md5('%s'))", sessions+i, value)
			s.Fails("22P02", fmt.Sprintf("savepoint s; select '%s'::int", value))
		}
	}
	if after, _ := memory(t); after-before > sessions*size/4 {
		t.Errorf("they keep %.0f MiB", (after-before)/(1<<20))
	}
}
