package execute

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// countRejected looks for the notice with which a shard ends a COPY that has skipped rows.
func (c *copyIn) countRejected(notices []byte) {
	if c.plan.RejectLimit <= 0 {
		return
	}
	for m, rest := pgwire.Cut(notices); m != nil; m, rest = pgwire.Cut(rest) {
		if notice := sqlerr.Decode(m.Body()); m.Type() == 'N' && notice.Routine == "CopyFrom" {
			number, _, _ := strings.Cut(notice.Message, " ")
			n, _ := strconv.ParseInt(number, 10, 64) // its other notices begin with a word
			c.rejected += n
		}
	}
}

// checkRejectLimit applies REJECT_LIMIT to all shards together. Each has counted only its own rows.
func (c *copyIn) checkRejectLimit() error {
	limit := c.plan.RejectLimit
	if limit <= 0 || c.router.Sent()-c.count <= limit {
		return nil
	}
	silent := c.plan.Silent || slices.Contains([]string{"warning", "error"}, strings.ToLower(c.run.env.Settings.Get("client_min_messages")))
	switch {
	case !c.plan.Drops || c.rejected > limit:
		return sqlerr.New("22P02", "skipped more than REJECT_LIMIT (%d) rows due to data type incompatibility", limit)
	case silent && !c.copies && c.run.env.Catalog.Shards > 1:
		return sqlerr.Unsupported("Leave LOG_VERBOSITY and client_min_messages at their defaults.",
			"without the shards' notices, REJECT_LIMIT cannot tell bad rows from those that WHERE or a trigger has dropped")
	}
	return nil
}
