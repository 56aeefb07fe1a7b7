package ddl

import (
	"cmp"
	"context"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/foresee"
	"github.com/sluicedb/sluice/internal/gateway/twin"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// isForced follows a statement that has changed placements, and reports whether a call has said force => true.
func (c *change) isForced() (bool, error) {
	r, err := c.ask(sql("SELECT sluice.take_force()"))
	return r.value() == "t", err
}

// review refuses new placements under which a part of the schema may stop working or, if they are forced, warns of that.
func (c *change) review(before, after *catalog.Catalog, forced bool, ask foresee.Ask) error {
	if after.Shards == 1 {
		return nil
	}
	before, err := before.Awake()
	if err != nil {
		return err
	}
	if after, err = after.Awake(); err != nil {
		return err
	}
	losses, err := foresee.Losses(context.Background(), before, after, ask)
	if err != nil {
		return err
	}
	if forced {
		for _, loss := range losses {
			c.notify("WARNING", "01000", loss.Hint, "this may now be refused: %s", loss.Reason)
		}
		return nil
	}
	told := map[string]bool{}
	for _, r := range after.Relations() { // check warns of these
		for _, o := range r.Obstacles() {
			if !told[o.Reason] && !hasObstacle(before.RelationByOID(r.OID), o) {
				told[o.Reason], losses = true, append(losses, catalog.Hazard{Reason: "writing " + r.Name + ": " + o.Reason, Hint: o.Hint})
			}
		}
	}
	if len(losses) == 0 {
		return nil
	}
	e := sqlerr.Unsupported("Change these, move further tables in the same SELECT, or accept them with force => true.",
		"a part of the schema works now, and may be refused under the new placement")
	e.Detail = strings.TrimSpace(foresee.List(losses))
	return e
}

// askAside is the foresee.Ask of a statement that is in no transaction.
func (c *change) askAside(_ context.Context, role string, s shardwire.Statement) (messages []byte, err error) {
	as := *c
	if role != "" {
		as.Options.Role = role
	}
	s.Access = shardwire.Harmless
	err = as.repeat(func(run twin.Run) (bool, error) {
		answers, err := run([]txn.Statement{{Statement: s}})
		if err == nil {
			messages = answers[0]
		}
		return false, err
	})
	return messages, err
}

// reviewLocked is review within a client's transaction. Only that can use its tables, and it cannot ask as another role.
func (c *change) reviewLocked() error {
	forced, err := c.isForced()
	if err != nil {
		return err
	}
	self, err := c.ask(sql("SELECT current_user"))
	if err != nil {
		return err
	}
	const name = "sluice review"
	return c.review(c.before, c.after, forced, func(_ context.Context, role string, s shardwire.Statement) ([]byte, error) {
		if role != "" && role != self.value() {
			return nil, sqlerr.New("42501", "another role owns it")
		}
		if err := c.Txn.Savepoint(name); err != nil {
			return nil, err
		}
		r, failure := c.ask(s)
		if failure != nil && !txn.IsRestart(failure) {
			if err := c.Txn.RollbackTo(name); err != nil {
				return nil, err
			}
		} else if failure != nil {
			return nil, failure
		}
		return r.messages, cmp.Or(c.Txn.Release(name), failure)
	})
}
