package shards

import (
	"context"
	"fmt"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// passOn puts a participant's question to its home. It waits for no link, since the participant can also ask by itself.
func (c *Cluster) passOn(ctx context.Context, q shardwire.PassOn) (r shardwire.Resolution, err error) {
	if q.Home < 0 || q.Home >= c.Count() {
		return r, fmt.Errorf("there is no shard %d", q.Home)
	}
	l := c.Linked(q.Home, Short)
	if l == nil {
		return r, fmt.Errorf("this gateway has no link to shard %d", q.Home)
	}
	err = l.Call(ctx, shardwire.MethodResolve, q.Question, &r)
	return r, err
}
