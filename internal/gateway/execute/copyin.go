package execute

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/copyin"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// copyIn runs COPY FROM STDIN. It is the result of the statement, and the Target of its Router.
type copyIn struct {
	execution
	// rejected is how many bad rows the shards have told of.
	rejected int64
	plan     *plan.CopyIn
	relation *catalog.Relation
	sql      string
	// router is nil if the input needs no reading: it all goes to shard 0, or to every copy.
	router *copyin.Router
	copies bool
	// defaulted are the columns whose defaults the Router may ask for.
	defaulted []*catalog.Column
	numbering numbering
	sight     copySight

	// owners has the shard of each row of the open round, if its triggers may call.
	owners []int
	// partOf maps a shard to its part in the open round.
	partOf    []int
	count     int64
	announced bool
	finished  bool
}

func (r *Run) addCopyIn(j *job, p *plan.CopyIn) (err error) {
	if err := r.checkUnchanged(p.Reached...); err != nil {
		return err
	}
	c := &copyIn{execution: execution{run: r}, plan: p, sql: cmp.Or(p.Counted, j.statement.Plan.SQL), partOf: make([]int, r.env.Catalog.Shards)}
	// Once input has been read, the statement cannot be planned again. So first make sure that
	// the catalog is current, and wait for any DDL that is changing the table.
	probe := "SELECT"
	if c.relation = r.env.Catalog.RelationByOID(p.Relation); c.relation != nil {
		if err := r.checkBodies(c.relation.RunsCode); err != nil {
			return err
		}
		probe += " FROM " + c.relation.QualifiedName()
	}
	if _, err := r.x.describe(&r.env, probe, nil); err != nil {
		return withoutPosition(err)
	}
	r.env.txn.Record()
	if p.ChangesGlobalKeys {
		r.keyWrites = r.newKeyWrites()
	}
	c.sight.copySees = p.Sees || p.Seeing != nil
	j.result, j.continues = c, true
	defer func() { j.changed = err == nil }()
	if c.relation == nil || r.env.Catalog.Shards == 1 && p.Supplied == nil && !slices.ContainsFunc(p.Columns, c.readsClock) {
		return nil
	}
	if err := c.planRouting(j); err != nil {
		return err
	}
	if err := c.lockTable(); err != nil {
		return err
	}
	return c.runPrelude(j)
}

// runPrelude lets BEFORE statement triggers act before the gateway has any default computed.
func (c *copyIn) runPrelude(j *job) (err error) {
	computed := func(column *catalog.Column) bool {
		return column.Default != "" && (c.plan.Format.Default != nil || !slices.Contains(c.plan.Columns, column.Name))
	}
	if !c.plan.Sees && slices.ContainsFunc(c.defaulted, computed) && c.run.env.Catalog.ActsFirst(catalog.Written{Table: c.relation, Kinds: catalog.Insert}) {
		c.notices, err = c.run.runPreludes(j, &plan.Preludes{SQL: []string{plan.InsertOfNoRows(c.relation.QualifiedName())}})
	}
	return err
}

func (c *copyIn) planRouting(j *job) (err error) {
	f, relation := &c.plan.Format, c.relation
	config := copyin.Config{Table: relation.Name, Ranges: shardkey.EvenRanges(1), KeyField: -1, Columns: len(c.plan.Columns), Format: copyin.Format{
		Delimiter: f.Delimiter, Quote: f.Quote, Escape: f.Escape, Null: f.Null, Default: f.Default, Header: f.Header,
		ForceNull: f.ForceNull, ForceNotNull: f.ForceNotNull, Encoding: f.Encoding,
	}}
	if f.CSV {
		version, err := c.run.x.serverVersion(&c.run.env)
		if err != nil {
			return err
		}
		config.Format.Kind, config.Format.CSVEndMarker = copyin.CSV, version < 180000
	} else if f.Binary {
		config.Format.Kind = copyin.Binary
	}
	switch relation.Kind {
	case catalog.Distributed:
		numbered, err := c.numberedColumns()
		if err != nil {
			return err
		}
		c.planTurns(&config, numbered)
		key := relation.KeyColumn()
		c.defaulted, config.KeyHasDefault = []*catalog.Column{key}, key.Default != ""
		config.Ranges, config.Key, config.KeyField = c.run.env.Catalog.Ranges, key.Base, slices.Index(c.plan.Columns, key.Name)
		if config.KeyField < 0 {
			config.Filled = []string{key.Name}
		} else if len(numbered) > 0 {
			c.defaulted = nil
		}
		for _, name := range numbered {
			c.defaulted, config.Filled = append(c.defaulted, &relation.Columns[relation.ColumnIndex(name)]), append(config.Filled, name)
		}
	case catalog.Reference:
		if c.copies = true; config.Format.Default != nil {
			return sqlerr.Unsupported("Leave the column out of the column list.", "COPY into a reference table cannot take the DEFAULT option")
		}
		for i := range relation.Columns {
			column := &relation.Columns[i]
			if at := slices.Index(c.plan.Columns, column.Name); at < 0 && column.Default != "" && !isEmptyString(column) {
				c.defaulted, config.Filled = append(c.defaulted, column), append(config.Filled, column.Name)
			}
		}
	}
	// A key such as "now" is read once, and replaced.
	objects, types := make([]bool, len(c.plan.Columns)), c.run.env.Catalog
	config.Check = func(at int, value []byte) error {
		if objects[at] {
			return checkObject(value, c.plan.Format.Binary)
		}
		return checkClock(types, relation.Columns[relation.ColumnIndex(c.plan.Columns[at])].Type, value)
	}
	for at, name := range c.plan.Columns {
		i := relation.ColumnIndex(name)
		objects[at] = i >= 0 && relation.Spread() && c.run.env.Catalog.Shards > 1 && plan.NamesObject(relation.Columns[i].Base.OID)
		if at != config.KeyField && (objects[at] || c.readsClock(name)) {
			config.Checked = append(config.Checked, at)
		}
	}
	if c.plan.Calls {
		config.Routed = func(shard int) { c.owners = append(c.owners, shard) }
	}
	if c.plan.Portioned {
		config.Portion = copyPortion
	}
	fixed := c.fixedColumns()
	c.planSight(&config, fixed)
	if err := c.fixDefaults(&config, fixed); err != nil || len(c.defaulted)+len(config.Checked)+len(config.Fixed) == 0 {
		return err
	}
	if added := slices.Concat(config.Fixed, config.Filled); len(added) > 0 {
		j.rewritten = true
		if err := c.checkFillRights(added); err != nil {
			return err
		}
		if c.sql, err = plan.WithLeadingColumns(c.sql, added, c.plan.Columns); err != nil {
			return err
		}
	}
	config.Charge = c.run.env.Host.Charge
	c.router, err = copyin.NewRouter(config, c)
	return err
}

// isEmptyString reports whether a column's default is that constant. Each copy can apply it, and some formats cannot spell it.
func isEmptyString(column *catalog.Column) bool {
	return column.Base.Family() == shardkey.String && strings.HasPrefix(column.Default, "''::")
}

// numberedColumns returns the columns that shard 0 fills from their sequences.
func (c *copyIn) numberedColumns() ([]string, error) {
	if c.plan.MayNumber == nil {
		return c.plan.Numbered, nil
	}
	if granted, err := c.run.askRights(c.fillRights(c.plan.MayNumber)); !granted || err != nil {
		return c.plan.Numbered, err
	}
	return slices.Concat(c.plan.Numbered, c.plan.MayNumber), nil
}

func (c *copyIn) fillRights(columns []string) (all []physical.Right) {
	for _, name := range columns {
		all = append(all, plan.FillRight(c.relation, name))
	}
	return all
}

// checkFillRights refuses a role that may insert the input's columns, but not those that the gateway adds.
func (c *copyIn) checkFillRights(added []string) error {
	if !c.relation.ColumnGrants {
		return nil
	}
	if granted, err := c.run.askRights(c.fillRights(added)); granted || err != nil {
		return err
	}
	if granted, err := c.run.askRights(c.fillRights(c.plan.Columns)); !granted || err != nil {
		return err // PostgreSQL will deny it
	}
	return plan.FillRefusal(c.fillRights(added)[0])
}

// readsClock reports whether the input for a column may be a time such as "now".
func (c *copyIn) readsClock(column string) bool {
	i := c.relation.ColumnIndex(column)
	return i >= 0 && !c.plan.Format.Binary && c.run.env.Catalog.ReadsClock(c.relation.Columns[i].Type)
}

// serverVersion returns the shards' server_version_num.
func (x *Executor) serverVersion(env *Env) (int64, error) {
	if version := x.version.Load(); version != 0 {
		return version, nil
	}
	ctx, cancel := context.WithTimeout(env.Context, env.Patience)
	defer cancel()
	rows, err := x.cluster.ReadAny(ctx, shardwire.Statement{SQL: "SHOW server_version_num"})
	if err != nil {
		return 0, err
	}
	row, _ := pgwire.Cut(rows)
	value, _, _ := pgwire.CutValue(row.Body()[2:])
	version, err := strconv.ParseInt(string(value), 10, 64)
	x.version.Store(version)
	return version, err
}

func (c *copyIn) Next() ([]byte, error) {
	switch {
	case !c.announced:
		c.announced = true
		return pgwire.AppendCopyResponse(nil, copyInResponse, c.plan.Format.Binary, len(c.plan.Columns)), nil
	case c.finished:
		return c.run.env.Host.KeptNotices()
	}
	c.finished = true
	if err := cmp.Or(c.copyAll(), c.keepNotices()); err != nil {
		return nil, err
	}
	if err := c.run.compareScans(c.plan.Compared, c.scans(c.plan.Compared, c.plan.Access), true); err != nil {
		return nil, err
	}
	if err := c.run.checkGlobalKeys(); err != nil {
		return nil, err
	}
	return c.run.env.Host.KeptNotices()
}

func (c *copyIn) copyAll() error {
	if c.router != nil {
		defer c.sight.dropStage()
		defer c.router.Release()
		err := c.pump(c.router.Write, c.router.Close)
		if err == nil {
			err = c.endSight()
		}
		if err == nil {
			err = c.checkRejectLimit()
		}
		return err
	}
	if err := c.Open([]int{0}); err != nil {
		return err
	}
	// Many clients send each row by itself.
	var gathered []byte
	flush := func() error {
		data := gathered
		if gathered = gathered[:0]; len(data) == 0 {
			return nil
		}
		return c.Write(0, data)
	}
	write := func(data []byte) error {
		if gathered = append(gathered, data...); len(gathered) < copyChunk {
			return nil
		}
		return flush()
	}
	return c.pump(write, func() error {
		if err := flush(); err != nil {
			return err
		}
		return c.Close()
	})
}

// copyChunk is how much input gathers before it is sent.
const copyChunk = 64 << 10

// keepNotices hands on the notices that helping queries have raised.
func (c *copyIn) keepNotices() error {
	notices := c.notices
	c.notices = nil
	return c.run.env.Host.KeepNotices(notices)
}

// pump passes the client's input to write, and then calls end.
func (c *copyIn) pump(write func([]byte) error, end func() error) error {
	for {
		data, err := c.run.env.Host.CopyData()
		if errors.Is(err, io.EOF) {
			return end()
		}
		if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Code == codeUntranslatable {
			return locateUntranslatable(e, data, write, end)
		}
		if err == nil && len(data) > 0 {
			err = write(data)
		}
		if err != nil {
			return err
		}
	}
}

func (c *copyIn) appendTag(b []byte) []byte { return appendTag(b, "COPY", c.count) }

// Open implements copyin.Target.
func (c *copyIn) Open(shards []int) error {
	r := c.run
	if c.sight.stage != nil {
		// A shard tells by the backend's xmin that the COPY has its snapshot, and a cursor has one too.
		if err := c.closeDefaults(); err != nil {
			return err
		}
	}
	defer c.beginStep(c.sight.turns)()
	if c.copies {
		for shard := 1; shard < len(c.partOf); shard++ {
			shards = append(shards, shard)
		}
	}
	s := txn.Statement{Statement: shardwire.Statement{SQL: c.sql, Effect: c.plan.Effect, Access: c.plan.Access, Options: shardwire.CopiesIn | shardwire.Once}}
	for i, shard := range shards {
		c.partOf[shard] = i
		if c.plan.Calls {
			s.Options, s.Nesting = shardwire.Once, &shardwire.Nesting{MayCall: true, Copies: true}
		}
		r.queue(c.part(s, target{shard: shard, keys: shardwire.Keys{All: true}}))
	}
	if c.plan.Calls {
		return nil
	}
	return r.send(txn.Batch{More: true, CopySees: c.sight.copySees})
}

// Write implements copyin.Target.
func (c *copyIn) Write(shard int, data []byte) (err error) {
	from, to := c.partOf[shard], c.partOf[shard]+1
	if c.copies {
		to = len(c.partOf)
	}
	for i := from; i < to && err == nil; i++ {
		if c.plan.Calls {
			err = c.keepInput(i, data)
		} else {
			err = c.run.batch.CopyData(i, data)
		}
	}
	return c.locate(err)
}

// Close implements copyin.Target.
func (c *copyIn) Close() error {
	r := c.run
	if err := c.endInput(); err != nil {
		return c.locate(err)
	}
	if err := c.keepNotices(); err != nil {
		return err
	}
	for i := range r.parts {
		part, counts := &partSet{run: r, from: i, to: i + 1}, !c.copies || i == 0
		for {
			notices, err := part.read(i)
			if err == nil && counts {
				c.countRejected(notices)
				err = r.env.Host.KeepNotices(notices)
			}
			if err != nil {
				return c.locate(err)
			}
			if notices == nil {
				break
			}
		}
		if counts {
			c.count += part.count
		}
	}
	return r.endBatch()
}

func (c *copyIn) endInput() error {
	if c.plan.Calls {
		return c.sendWithInput()
	}
	for i := range c.run.parts {
		if err := c.run.batch.CopyEnd(i); err != nil {
			return err
		}
	}
	return nil
}

// locate has a shard's error speak of the client's input.
func (c *copyIn) locate(err error) error {
	if shard, ok := txn.FailedShard(err); ok && c.router != nil {
		if c.copies {
			shard = 0
		}
		c.router.Locate(shard, sqlerr.From(err))
	}
	return err
}
