package health

import (
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/meta/topology"
)

// describeRollout takes an upgrade that is under way, and says what to do next.
func describeRollout(r topology.Rollout) string {
	next := "every node has the new program; end it with `sluice upgrade`"
	if r.Level.Committed {
		next = "`sluice upgrade` has begun; run it again if it has stopped"
	} else if r.Behind != nil {
		next = "still on the old program: " + strings.Join(r.Behind, ", ")
	}
	return fmt.Sprintf("Upgrade from level %d to %d: %s", r.Level.Current, r.Newest, next)
}
