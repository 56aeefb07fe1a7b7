package local

import (
	"path/filepath"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/health"
)

// SocketDSN reaches the clients' database on a member as its superuser, behind the node's back.
func (c *Cluster) SocketDSN(n health.Node) string {
	return postgres.SocketDSN(filepath.Join(c.NodeDir(n.Name), "postgres"), n.PostgresAddr) + " dbname=sluice"
}
