package drive

import (
	"cmp"

	"github.com/sluicedb/sluice/internal/tools/local"
)

// useLocalCluster watches a local cluster's processes, and connects to its gateways if no others were given.
func (o *Options) useLocalCluster(env *Env) error {
	cluster, err := local.Open(cmp.Or(o.Dir, ".sluice"))
	if err != nil {
		return err
	}
	if env.Local = cluster; len(o.DSNs) == 0 {
		o.DSNs = cluster.DSNs()
	}
	for _, node := range cluster.Nodes() {
		if pid := cluster.PID(node.Name); pid != 0 {
			o.roles[pid] = string(node.Role)
		}
	}
	return nil
}
