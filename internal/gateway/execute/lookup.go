package execute

import (
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// lookup is the ending of a statement that has a plan.Lookup. It reads the key's entry, and runs the whole statement on the row's shard.
//
// In general both see one snapshot. At READ COMMITTED a Direct statement takes a later one of its own, which holds no other
// shard up: the key is unique, so any row that it finds is the one. If it finds none, the entry must not have changed meanwhile.
type lookup struct {
	*plan.Lookup
	find txn.Statement
	// entry is what find gave.
	entry globalkey.Entry
}

// newLookup returns nil if the statement must do without.
func (r *Run) newLookup(j *job, q *plan.Query) *lookup {
	l := q.Lookup
	// A write would have to hold back commits on every shard before it knows its own.
	sharesSnapshot := q.Effect == shardwire.Reads && !q.Rereads || !r.env.txn.ReadsCommitted()
	if l == nil || j.statement.Pauses || !l.Direct && !sharesSnapshot {
		return nil
	}
	spellings := make([][]byte, len(l.Values))
	for i, key := range l.Values {
		v, ok := cast(r.params.value(&key.Value), key.Cast, key.Column.OID)
		if ok {
			spellings[i], ok = globalkey.Spell(key.Column, v)
		}
		if !ok {
			return nil
		}
	}
	return &lookup{Lookup: l, find: globalkey.Find(r.env.Catalog, r.env.Catalog.TableKeys()[l.Key], globalkey.DigestOf(spellings))}
}

// locate reads the entry. It returns false if the statement turns out to need more shards than the row's.
func (l *lookup) locate(e *execution) (bool, error) {
	r := e.run
	first := txn.Batch{More: !l.Direct, Followed: true}
	if first.More {
		first.Later = e.announce(e.steps)
	}
	var err error
	if l.entry, err = l.read(r, first); err != nil {
		return false, err
	}
	if len(l.Also.Keys) == 0 {
		return true, nil
	}
	also := r.resolve(&l.Also)
	return len(also) == 1 && also[0].shard == l.shard(r), nil
}

func (l *lookup) read(r *Run, b txn.Batch) (globalkey.Entry, error) {
	b.Statements, b.Schema = []txn.Statement{l.find}, r.env.Catalog.Version
	if sent := r.session.Sent; sent != nil {
		sent[l.find.Shard] = true
	}
	messages, err := r.env.exchange(b)
	if err != nil {
		return globalkey.Entry{}, globalkey.Outdated(err)
	}
	return globalkey.ReadEntry(messages[0])
}

// shard is the row's. If there is no row, any gives the right result.
func (l *lookup) shard(r *Run) int {
	if l.entry.Found {
		return r.env.Catalog.Ranges.Shard(l.entry.Owner)
	}
	return l.find.Shard
}

func (l *lookup) queue(e *execution) (*partSet, error) {
	r := e.run
	s, err := e.statement(e.query.Whole, nil, r.params.resultFormats)
	if err != nil {
		return nil, err
	}
	// A split may have left a row that once had the value.
	t := target{shard: l.shard(r), shared: true}
	if t.keys.All = !l.entry.Found || r.env.txn.ReadsCommitted() || len(l.Also.Keys) > 0; !t.keys.All {
		t.keys.Hashes = []uint64{l.entry.Owner}
	}
	parts := e.newParts(nil)
	e.joined = !l.apart(r)
	e.addPart(parts, s, t)
	return parts, nil
}

// apart reports whether the statement has another snapshot than the entry was read at.
func (l *lookup) apart(r *Run) bool { return l.Direct && r.env.txn.ReadsCommitted() }

func (l *lookup) start(e *execution) (result, error) {
	parts, err := l.queue(e)
	if err != nil {
		return nil, err
	}
	rows, err := e.finish(&physical.Output{CopyOut: e.query.CopyOut}, parts)
	if e.job.changed = true; err != nil || !l.apart(e.run) || !l.entry.Found {
		return rows, err
	}
	if e.run.keyWrites == nil { // the second look must come before the commit, and before later statements
		e.run.keyWrites = &keyWrites{noteless: true}
	}
	return &confirmed{combined: rows, lookup: l, run: e.run}, nil
}

func (l *lookup) explain(x *explainer) error {
	x.shown = append(x.shown, explained{
		Action: "Look up " + x.run.env.Catalog.TableKeys()[l.Key].Name, Shards: []int{l.find.Shard}, lines: entryPlans[x.options.Format],
	})
	x.prefix, x.onlyPlans = x.options.Prefix, !x.options.Analyze
	if _, err := l.queue(x.execution); err != nil {
		return err
	}
	return x.askPlans(explained{Action: "Run"}, x.options.Analyze)
}

// entryPlans has what EXPLAIN shows for reading an entry, in the formats that allow several steps.
var entryPlans = map[string][]string{"json": {"[\n  {\n    \"Plan\": {\"Node Type\": \"Index Scan\"}\n  }\n]"}}

func (*lookup) cursorStep(*execution) *physical.Step { return nil }

// confirmed is a result that, if it is empty, ends with a second look at the entry.
type confirmed struct {
	*combined
	lookup *lookup
	run    *Run
}

func (c *confirmed) Next() ([]byte, error) {
	messages, err := c.combined.Next()
	if messages != nil || err != nil || c.parts.count > 0 {
		return messages, err
	}
	if err := c.run.endBatch(); err != nil {
		return nil, err
	}
	entry, err := c.lookup.read(c.run, txn.Batch{Followed: true})
	if err == nil && entry.Found && entry != c.lookup.entry {
		err = txn.Restart("a concurrent transaction has moved the row, or given its key to another")
	}
	return nil, err
}

// chooseLookup is choose for a statement that has a plan.Lookup. It returns nil if the statement has to ask every shard.
func (r *Run) chooseLookup(j *job, q *plan.Query, l *lookup) (*execution, error) {
	e := r.newExecution(j, q, q.AsWhole())
	e.ending = l
	if fits, err := l.locate(e); !fits {
		return nil, err
	}
	return e, nil
}
