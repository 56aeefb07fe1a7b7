package restore

import (
	"context"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
)

// gatewayTime is allowed for gateways to start, the first of which may have an earlier release's catalog to upgrade.
const gatewayTime = time.Minute

func (j *job) awaitShards(ctx context.Context) error {
	return j.await(ctx, func(ctx context.Context) (string, error) {
		layout := j.topology.Current()
		for i := range layout.Founded {
			if _, _, serves := layout.Primary(i); !serves {
				return j.explain(ctx, i)
			}
		}
		return "", nil
	})
}

// explain says why a shard does not serve yet. It is an error if it is not going to by itself.
func (j *job) explain(ctx context.Context, i int) (line string, err error) {
	members, unsound := j.topology.Current().Record(i).Members, 0
	line = fmt.Sprintf("Waiting for shard %d to serve.", i)
	for _, member := range members {
		status, err := shard.AskStatus(ctx, j.dialer, member.Named(i).Addr)
		if status.Unsound {
			unsound++
		}
		switch {
		case err != nil:
			line += fmt.Sprintf(" %s does not answer.", member.Name)
		case status.Loss != nil, 2*unsound > len(members):
			return "", fmt.Errorf("shard %d cannot serve: %s: %s", i, member.Name, status.Problem)
		case status.Problem != "":
			line += fmt.Sprintf(" %s: %s.", member.Name, status.Problem)
		}
	}
	return line, nil
}

// awaitGateways waits a while for those that have been started, and keeps the connection strings of those that serve.
func (j *job) awaitGateways(ctx context.Context) error {
	began := time.Now()
	return j.await(ctx, func(ctx context.Context) (string, error) {
		report, err := health.Remote(ctx, j.Meta, j.Secret)
		j.dsns = nil
		for _, n := range report.Nodes {
			if n.Role == health.Gateway && n.Healthy {
				j.dsns = append(j.dsns, health.DSN(j.Secret, n.Addr))
			}
		}
		if err == nil && len(j.dsns) == len(report.DSNs) || time.Since(began) > gatewayTime {
			return "", nil
		}
		return "Waiting for the gateways.", nil
	})
}
