package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
)

// useLocalCluster takes the processes to watch from `sluice status`, and the gateways too if none were given.
func (o *Options) useLocalCluster(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, program, "status", "--json", "--dir", cmp.Or(o.Dir, ".sluice"))
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("no local cluster was found; give --dir or --dsn: %w", err)
	}
	var status struct {
		DSNs  []string
		Nodes []struct {
			Role string
			PID  int
		}
	}
	if err := json.Unmarshal(out, &status); err != nil {
		return err
	}
	if len(o.DSNs) == 0 {
		o.DSNs = status.DSNs
	}
	for _, node := range status.Nodes {
		if node.PID != 0 {
			o.roles[node.PID] = node.Role
		}
	}
	return nil
}
