package helpdesk

import (
	"context"
	"errors"

	"github.com/sluicedb/sluice/internal/tools/client"
)

// check compares each stored count with the rows that it counts, and the tickets' versions with what was acknowledged.
func (d *desk) check(ctx context.Context) error {
	if d.env.Process != 0 {
		return nil
	}
	return errors.Join(
		d.compare(ctx, "agent", "SELECT agent_id, assigned FROM desk_agents", "SELECT agent_id, count(*) FROM desk_tickets GROUP BY agent_id"),
		d.compare(ctx, "the tickets of customer", "SELECT customer_id, sum(comments) FROM desk_tickets GROUP BY customer_id",
			"SELECT customer_id, count(*) FROM desk_comments GROUP BY customer_id"),
		d.checkVersions(ctx),
	)
}

// compare takes two queries of an id and a count.
func (d *desk) compare(ctx context.Context, noun, stored, counted string) error {
	return d.env.Retry(ctx, 0, func(c *client.Conn) error {
		excess := map[int64]int64{}
		for sql, sign := range map[string]int64{stored: 1, counted: -1} {
			if _, err := c.Stream(sql, func(row client.Row) error {
				excess[row.Int(0)] += sign * row.Int(1)
				return nil
			}); err != nil {
				return err
			}
		}
		for id, n := range excess {
			if n != 0 {
				d.env.Wrong("the count in %s %d is off by %d", noun, id, n)
			}
		}
		return nil
	})
}

func (d *desk) checkVersions(ctx context.Context) error {
	versions, err := d.env.Int(ctx, "SELECT sum(version) FROM desk_tickets")
	extra := versions - d.saved.Load()
	if err == nil && (extra < 0 || extra > d.unsure.Load() && d.env.Processes == 1) {
		d.env.Wrong("tickets were saved %d times, and %d saves were acknowledged", versions, d.saved.Load())
	}
	return err
}
