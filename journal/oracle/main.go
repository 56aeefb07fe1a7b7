// Command oracle measures the two designs that journal/oracle.md compares, each
// on three server processes, and checks every tick:
//
//	go run ./journal/oracle
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	clients = 12
	span    = 3 * time.Second
)

var serve = flag.String("serve", "", "run a leaderless node at this address, with the secret in the file named next")

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// system is a running oracle. The process to kill is first in pids.
type system struct {
	pids    []int
	tickers []func() uint64
	stop    func()
}

func main() {
	if flag.Parse(); *serve != "" {
		serveRegister(*serve, must(secret.Load(flag.Arg(0))))
	}
	fmt.Println("design      state     ticks/s   p50 µs   p99 µs   max ms   client µs/tick   servers µs/tick")
	for range 3 {
		for i, start := range []func(*testcluster.Cluster) system{leased, leaderless} {
			name := []string{"leased", "leaderless"}[i]
			cluster := must(testcluster.Prepare(testcluster.Options{Shards: 1, Gateways: 1}))
			s := start(cluster)
			var highest atomic.Uint64
			measure(name, "healthy", s, &highest)
			time.AfterFunc(span/10, func() { check(syscall.Kill(s.pids[0], syscall.SIGKILL)) })
			measure(name, "kill", system{s.pids[1:], s.tickers, nil}, &highest)
			measure(name, "one down", system{s.pids[1:], s.tickers, nil}, &highest)
			s.stop()
			check(cluster.Close(false))
		}
	}
}

func leased(cluster *testcluster.Cluster) (s system) {
	ctx, cancel := context.WithCancel(context.Background())
	names := []string{"meta-a", "meta-b", "meta-c"}
	for _, name := range names {
		check(cluster.Start(name))
		s.pids = append(s.pids, cluster.PID(name))
	}
	for range clients {
		client := oracle.NewClient(cluster.MetaAddrs(), link.NewDialer(cluster.Secret))
		go client.Run(ctx) //nolint:errcheck // always nil
		must(client.Tick(ctx))
		s.tickers = append(s.tickers, func() uint64 { return must(client.Tick(ctx)).Tick })
	}
	holder, _ := cluster.Status(ctx).Oracle()
	at := slices.Index(names, holder.Name)
	s.pids[0], s.pids[at], s.stop = s.pids[at], s.pids[0], cancel
	return s
}

func leaderless(cluster *testcluster.Cluster) (s system) {
	var servers []*exec.Cmd
	addrs := []string{ports.Addr(cluster.Spec.Port), ports.Addr(cluster.Spec.Port + 1), ports.Addr(cluster.Spec.Port + 2)}
	for _, addr := range addrs {
		server := exec.Command(must(os.Executable()), "-serve", addr, cluster.SecretFile())
		server.Env = []string{"GOMAXPROCS=2"} // as a local meta node has
		check(server.Start())
		servers, s.pids = append(servers, server), append(s.pids, server.Process.Pid)
	}
	time.Sleep(time.Second)
	for range clients {
		s.tickers = append(s.tickers, dialRegister(addrs, cluster.Secret).tick)
	}
	s.stop = func() {
		for _, server := range servers {
			_, _ = server.Process.Kill(), server.Wait()
		}
	}
	return s
}

// measure has each client ask about once a millisecond.
func measure(design, state string, s system, highest *atomic.Uint64) {
	var mu sync.Mutex
	var waits []time.Duration
	var asking sync.WaitGroup
	began, client, servers := time.Now(), cpu(os.Getpid()), cpu(s.pids...)
	for _, ticker := range s.tickers {
		asking.Go(func() {
			for ; time.Since(began) < span; time.Sleep(time.Millisecond) {
				earlier, asked := highest.Load(), time.Now()
				tick := ticker()
				wait := time.Since(asked)
				if tick <= earlier {
					panic(fmt.Sprintf("%s: tick %d came after %d", design, tick, earlier))
				}
				mu.Lock()
				highest.Store(max(highest.Load(), tick))
				waits = append(waits, wait)
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	slices.Sort(waits)
	n := len(waits)
	perTick := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(n) }
	fmt.Printf("%-11s %-8s %8.0f %8d %8d %8d %16.1f %17.1f\n", design, state, float64(n)/span.Seconds(),
		waits[n/2].Microseconds(), waits[n*99/100].Microseconds(), waits[n-1].Milliseconds(),
		perTick(cpu(os.Getpid())-client), perTick(cpu(s.pids...)-servers))
}

func cpu(pids ...int) (total time.Duration) {
	for _, pid := range pids {
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
		total += time.Duration(must(strconv.Atoi(fields[13]))+must(strconv.Atoi(fields[14]))) * 10 * time.Millisecond
	}
	return total
}
