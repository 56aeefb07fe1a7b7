package execute

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/copyin"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// copySight gives the STABLE functions of a COPY one snapshot. A backend at READ COMMITTED can share one only
// while commits are held back, which cannot last as long as the input. So each party takes its own just once:
// the shards in one round that starts on all together, and shard 0's defaults in one cursor.
type copySight struct {
	// copySees says that the shards' COPY statements need that snapshot, and defaultsSee that Defaults does.
	copySees, defaultsSee bool
	// steps says that it is needed more than once. The COPY then holds commits back as any statement of several steps does.
	steps bool
	// turns says that there may be several rounds whatever is staged.
	turns bool
	// stage, if not nil, keeps the rows until all their defaults are known.
	stage *boundary.Queue
	// cursor names the one for Defaults, while that is open.
	cursor string
}

// planSight follows the choice of who computes each default.
func (c *copyIn) planSight(config *copyin.Config, fixed []*catalog.Column) {
	s, env := &c.sight, &c.run.env
	s.copySees, s.turns = c.plan.Sees, config.AllDraw || config.Drawn != nil
	fixedSee := false
	for _, name := range c.plan.Seeing {
		switch column := &c.relation.Columns[c.relation.ColumnIndex(name)]; {
		case slices.Contains(c.defaulted, column):
			s.defaultsSee = true
		case slices.Contains(fixed, column):
			fixedSee = true
		default:
			s.copySees = true
		}
	}
	if env.txn.ReadsCommitted() {
		s.steps = s.copySees && (s.defaultsSee || fixedSee || s.turns) || s.defaultsSee && fixedSee
		s.copySees = s.copySees || s.steps
	}
	config.OneRound = !c.plan.InTurns || s.copySees && env.txn.ReadsCommitted()
	computes := config.Filled != nil || config.KeyHasDefault && config.Format.Default != nil
	// In mid-round keys are read outside the transaction, where a role that it has made does not exist.
	if config.OneRound && (computes || env.Catalog.Private) {
		s.stage = env.Host.Stage()
		config.Stage = s.stage
	}
}

func (s *copySight) dropStage() {
	if s.stage != nil {
		s.stage.Truncate(0)
	}
}

// beginStep comes before parts that may read rows, and the function that it returns once they are sent. More says that others may follow.
func (c *copyIn) beginStep(more bool) (sent func()) {
	r := c.run
	if !c.sight.steps {
		c.joined = c.joined && (c.plan.Access.Blind() || !r.env.txn.ReadsCommitted())
	} else if more {
		for shard := range r.env.Catalog.Shards {
			r.later = append(r.later, txn.Statement{Shard: shard, Statement: shardwire.Statement{Effect: c.plan.Effect, Access: c.plan.Access}})
		}
	}
	return func() { r.later = nil }
}

// step runs a statement that computes defaults.
func (c *copyIn) step(s shardwire.Statement, args []argument, results pgwire.Formats, use func(row [][]byte)) error {
	defer c.beginStep(true)()
	s.Effect, s.Access = c.plan.Effect, c.plan.Access
	s.Access.Steady = "" // the copies all get these values
	return c.ask(s, args, results, use)
}

// fetchDefaults reads the next rows of an endless query.
func (c *copyIn) fetchDefaults(query string, rows int, results pgwire.Formats, use func(row [][]byte)) error {
	s := &c.sight
	if s.cursor == "" {
		s.cursor = sqltext.Quote(rand.Text())
		if err := c.step(shardwire.Statement{SQL: "DECLARE " + s.cursor + " NO SCROLL CURSOR FOR " + query, Options: shardwire.Once}, nil, nil, nil); err != nil {
			return err
		}
	}
	return c.step(shardwire.Statement{SQL: "FETCH " + strconv.Itoa(rows) + " FROM " + s.cursor, Options: shardwire.Once}, nil, results, use)
}

func (c *copyIn) closeDefaults() error {
	name := c.sight.cursor
	if c.sight.cursor = ""; name == "" {
		return nil
	}
	return c.ask(onBranch("CLOSE "+name), nil, nil, nil)
}

// onBranch returns a statement that uses no table, and yet runs on the transaction's own backend.
func onBranch(sql string) shardwire.Statement {
	access := shardwire.Harmless
	access.Sight, access.Proof = shardwire.Blind, shardwire.Shallow
	return shardwire.Statement{SQL: sql, Effect: shardwire.Writes, Access: access, Options: shardwire.Once}
}

// endSight follows the last round. If that could not know that it was, commits are still held back, until a part announces no others.
func (c *copyIn) endSight() error {
	if err := c.closeDefaults(); err != nil || !c.sight.steps || !c.sight.turns {
		return err
	}
	r := c.run
	r.queue(c.part(txn.Statement{Statement: onBranch("SELECT WHERE false")}, target{}))
	if err := r.send(txn.Batch{}); err != nil {
		return err
	}
	return cmp.Or(r.batch.Buffer(), r.endBatch())
}
