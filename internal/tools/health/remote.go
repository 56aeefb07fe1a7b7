package health

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
)

const fetchLimit = 5 * time.Second

// DSN returns the default role's connection string for the gateway at addr.
func DSN(key secret.Secret, addr string) string {
	return (&url.URL{Scheme: "postgres", User: url.UserPassword("sluice", key.Password("sluice")), Host: addr, Path: "sluice"}).String()
}

// Remote reports on the cluster that the given meta nodes know. If they have no
// quorum, it returns an error together with a report on them alone.
func Remote(ctx context.Context, metaAddrs []string, key secret.Secret) (Report, error) {
	dialer := link.NewDialer(key)
	defer dialer.Close()
	records := topology.NewClient(metaAddrs, dialer)
	fetching, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	known, err := records.Fetch(fetching)
	if err != nil {
		known = &topology.Map{}
	}

	report := Report{DSNs: []string{}}
	for _, g := range known.Gateways {
		report.DSNs = append(report.DSNs, DSN(key, g.Addr))
		report.Nodes = append(report.Nodes, Node{Name: g.Name, Role: Gateway, Addr: g.Addr})
	}
	for i, s := range known.Shards {
		for _, m := range s.Members {
			report.Nodes = append(report.Nodes, Node{Name: m.Name, Role: Shard, Addr: m.Addr, Member: &Member{Shard: i, Zone: m.Zone, PostgresAddr: m.PostgresAddr}})
		}
		for range known.Replicas - len(s.Members) {
			report.Nodes = append(report.Nodes, Node{Name: fmt.Sprintf("shard-%d-?", i), Role: Shard, State: neverStarted, Member: &Member{Shard: i}})
		}
	}
	for _, addr := range records.Metas() {
		report.Nodes = append(report.Nodes, Node{Name: "meta-?", Role: Meta, Addr: addr})
	}
	report.Probe(ctx, dialer)
	return report, err
}
