// Rig runs a stopped local cluster with a delay on every link, on replication and to clients.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/distance"
)

var (
	dir       = flag.String("dir", ".sluice", "the cluster's directory")
	program   = flag.String("program", "bin/sluice", "the program that the nodes run")
	roundTrip = flag.Duration("round-trip", time.Millisecond, "what is added to each round trip")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	cluster, err := local.Open(*dir)
	if err != nil {
		return err
	}
	if cluster.Program, err = filepath.Abs(*program); err != nil {
		return err
	}
	line, err := distance.NewLine(*roundTrip / 2)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down()) }()
	// The proxies must outlast the nodes.
	proxies := context.WithoutCancel(ctx)
	for _, n := range cluster.Nodes() {
		err := errors.Join(cluster.Start(n.Name, "--listen-host="+distance.Hidden), line.Proxy(proxies, n.Addr))
		if n.Role != health.Gateway {
			err = errors.Join(err, line.Proxy(proxies, n.PeerAddr))
		}
		if err != nil {
			return err
		}
	}
	if err := cluster.AwaitHealthy(ctx); err != nil {
		return err
	}
	fmt.Printf("The cluster serves, as process %d's proxies add %v to each round trip.\n", os.Getpid(), *roundTrip)
	<-ctx.Done()
	return nil
}
