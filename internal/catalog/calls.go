package catalog

import (
	"context"
	_ "embed"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Code that no one shard can run calls back: it hands some of its statements to the gateway, which runs them as it would a
// client's. What is left must fit wherever the code runs. It takes the place of the code in all that concerns that shard.

// alwaysCall makes a call of every statement on a table, wherever code may call at all. It gains nothing but
// that tests run all stored code through calls, and so is on only for them. See journal/calling-back.md.
var alwaysCall = os.Getenv("SLUICE_ALWAYS_CALL") != ""

const voidOID = 2278

// addCalls gives calls to some of the functions that need them, and reports whether there were any.
// It begins with those that call no other such function, since their callers may then need none.
func (c *Catalog) addCalls() bool {
	needy := slices.DeleteFunc(slices.Clone(c.functions), func(f *Function) bool { return !c.needsCalls(f) })
	first := slices.DeleteFunc(slices.Clone(needy), func(f *Function) bool {
		return slices.ContainsFunc(c.setOffBy(f), func(g *Function) bool { return g != f && slices.Contains(needy, g) })
	})
	if len(first) == 0 {
		first = needy
	}
	for _, f := range first {
		c.chooseBodies(f)
	}
	return len(first) > 0
}

// setOffBy returns the functions that f calls, and those of the triggers on the tables that it may write.
func (c *Catalog) setOffBy(f *Function) []*Function {
	all := c.calledBy(f.code)
	for oid, touch := range f.Footprint {
		if r := c.relationByOID[oid]; r != nil && touch&Writes != 0 {
			for _, t := range r.Triggers {
				all = append(all, c.functionByOID[t.Function])
			}
		}
	}
	return all
}

func (c *Catalog) needsCalls(f *Function) bool {
	if !c.spread || f.chosen || !f.mayCall() {
		return false
	}
	return c.needsCallsAtHome(f) || c.mayMissTemporary(f) || c.firesAwayFromRow(f)
}

func (c *Catalog) needsCallsAtHome(f *Function) bool {
	if c.firesOnEachShard(f) && !f.repeatable() || c.isForcedToCall(f) || c.callsForEstimates(f) || f.Reach == Unknown || f.Calls && c.idSites(f, c.homeOf(f)) != nil || c.overtakesAction(f, f.Footprint) || c.overtakesCheck(f, f.Footprint) {
		return true
	}
	return f.CallsSteadily && f.Volatility == Volatile || slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool {
		return misfit(r, f) != "" && !firesOnEachCopy(r, f) || r.Kind == Distributed && f.Reach == OneKey && c.prover.Stores(c, f, r) != ""
	})
}

// firesWhereItCanCall reports whether calls would have none of f's triggers refused.
func (c *Catalog) firesWhereItCanCall(f *Function) bool {
	barsCalls := func(other *Relation) bool {
		return other.Kind == Reference || slices.ContainsFunc(other.Triggers, func(t Trigger) bool { return t.Function == f.OID && (t.Transition || !t.Row) })
	}
	return f.Volatility == Volatile && !f.SetsConstraints && f.Sets == nil && !slices.ContainsFunc(c.fired()[f.OID], barsCalls)
}

// firesOnEachCopy reports whether f decides what a reference table's copies store. It could not call once for them all.
func firesOnEachCopy(r *Relation, f *Function) bool {
	return r.Kind == Reference && slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Function == f.OID && t.Before })
}

func (c *Catalog) isForcedToCall(f *Function) bool {
	return alwaysCall && !f.whole.SetsConstraints && !slices.ContainsFunc(c.relations, func(r *Relation) bool {
		return r.Kind != View && !f.Trigger && slices.Contains(slices.Concat(r.Calls, r.Computes), f.OID) || slices.ContainsFunc(r.Triggers, func(t Trigger) bool {
			return t.Function == f.OID && (r.Kind == Reference || t.Transition)
		})
	})
}

// mayCall is false for a declared function, whose user has asked for it to stay on one shard.
func (f *Function) mayCall() bool {
	return f.layout != nil && !f.Declared && !f.Implicit && !f.whole.DDL && f.whole.Unshared == "" && !keepsLock(f.whole)
}

// home is where code runs: beside the rows of some distributed tables, or else wherever a Reach holds.
type home struct {
	reach Reach
	rows  []*Relation
}

func (c *Catalog) homeOf(f *Function) home {
	tables := c.fired()[f.OID]
	all := func(kind Kind) bool {
		return tables != nil && !slices.ContainsFunc(tables, func(r *Relation) bool { return r.Kind != kind })
	}
	switch {
	case c.firesOnEachShard(f):
	case all(Distributed) && !slices.ContainsFunc(tables, func(r *Relation) bool { return c.firesElsewhere(r, f) }):
		return home{rows: tables}
	case all(Plain):
		return home{reach: ShardZero}
	}
	return home{}
}

// chooseCalls repeats until all other sites are proved, since a key that comes from a call is not local.
func (c *Catalog) chooseCalls(f *Function, at home) {
	f.chosen = true
	layout := f.layout()
	for grown := layout != nil; grown; {
		grown = false
		ids := c.idSites(f, at)
		for i := range layout.Sites {
			site := layout.Sites[i].Code
			if f.whole.Abandoned() {
				return
			}
			if _, calls := f.calls[i]; calls || !ids[i] && c.staysAt(at, f, site) {
				continue
			}
			grown = c.addCall(f, i) || grown
		}
		if grown {
			f.code = layout.Without(f.calls, f.Source[f.BodyLength:])
			f.body = f.code.WithOutputs()
		}
	}
}

// addCall reports false if the site cannot call. It then stays in the code, which is refused for it.
func (c *Catalog) addCall(f *Function, site int) bool {
	layout := f.layout()
	code := layout.Sites[site].Code
	if code.DDL || code.LocksTables || code.Steps == nil && f.Language == "sql" {
		return false
	}
	if _, known := c.resultTypes(f); !known && site == len(layout.Sites)-1 {
		return false
	}
	bound, ok := layout.Bind(site, f.ReturnsSet || f.Result == voidOID, c.prover.Names(c, f, code))
	if ok && f.calls == nil {
		f.calls = map[int]routine.Bound{}
	}
	if ok {
		f.calls[site] = layout.Sites[site].Assigning(bound, c.outputsOf)
	}
	return ok
}

func (f *Function) callSites() (sites []int) {
	for i := range f.calls {
		sites = append(sites, i)
	}
	slices.Sort(sites)
	return sites
}

func (c *Catalog) staysAt(at home, f *Function, site *routine.Code) bool {
	// If f calls itself, it runs there as well as here.
	defer func(reach Reach) { f.Reach = reach }(f.Reach)
	if !f.Trigger {
		f.Reach = Anywhere
	}
	u := c.usage(site, f, nil)
	duplicates, _ := c.handlesDuplicates(site, u.Footprint)
	crossings, _ := c.awaitsCrossings(site, u.Footprint)
	switch {
	case duplicates != "" || crossings != "" || c.overtakesAction(f, u.Footprint) || c.overtakesCheck(f, u.Footprint): // the gateway checks these keys when a statement ends
		return false
	case u.CallsSteadily && f.Volatility == Volatile: // and gives each statement its snapshot
		return false
	case site.ReadsEstimates() && c.callsForEstimates(f): // and sums the shards'
		return false
	case u.Absent != "" && c.callsForAbsent(f): // and knows where temporary tables are
		return false
	case f.looksUpIDs && at.rows != nil && typing{c, site, f}.castsToObject():
		return false
	case c.readsOwnCopy(f, u.Footprint), site.Tables != nil && (c.isForcedToCall(f) || c.lacksRows(f)), u.Absent != "" && c.firesOnEachShard(f):
		return false
	case u.Reach <= at.reach:
		return true
	}
	return at.rows != nil && c.codeMayStayWithRow(site) && !slices.ContainsFunc(at.rows, func(r *Relation) bool { return c.prover.Site(c, f, r, site) != "" })
}

// readsOwnCopy reports whether a site reads a reference table that its function writes. The
// function's runs on other shards may have begun too, and only their calls come one after another.
func (c *Catalog) readsOwnCopy(f *Function, site Footprint) bool {
	for oid, touch := range site {
		if r := c.relationByOID[oid]; r != nil && r.Kind == Reference && touch&Reads != 0 && f.Footprint[oid]&(Writes|CallWrites) != 0 {
			return true
		}
	}
	return false
}

// useCalls adds what f's calls may do. Each tells its own shards of that, so it counts here only where the whole statement is concerned.
func (c *Catalog) useCalls(u *Usage, f *Function) {
	spell := sync.OnceValue(func() func(string) string { return c.speller(f) })
	for _, i := range f.callSites() {
		if f.whole.Abandoned() {
			return
		}
		site := f.layout().Sites[i].Code
		far := c.usage(site, f, nil)
		effects := callingEffects(f, far)
		effects.NeedsAnswers = !c.mayPost(f, i, spell())
		u.Add(effects)
		u.Rows = true
		u.Footprint.Add(c.calledFootprint(far))
		if far.Sets != nil || far.SetsConstraints {
			u.unfit = "may change a setting in a statement that uses other shards"
		}
		for _, g := range c.calledBy(site) {
			if g.Reach == Unknown && !g.RunsAsQuery() {
				u.unfit = "calls " + g.Name + ", which " + g.why
			}
		}
	}
	if f.chosen && c.firesOnEachShard(f) { // it asks whether to act
		u.Add(callingEffects(f, Usage{}))
	}
	if f.awaited != "" {
		u.Absent, u.Awaits = "", u.Awaits.with(f.awaited)
	}
	if u.Calls && u.SetsConstraints {
		u.unfit = "runs SET CONSTRAINTS, and uses rows of other shards"
	}
}

func callingEffects(f *Function, far Usage) Effects {
	return Effects{
		Calls: true, CallsAlways: !f.onlyAwaits, CallsSteadily: f.Volatility != Volatile, Clock: true, Session: true, Varies: far.Varies || f.Volatility == Volatile,
		Writes: far.Writes, Stores: far.Stores || far.WritesRows(far.Footprint), Notifies: far.Notifies, Notices: far.Notices,
		Query: far.Query, Asks: far.Asks, Folds: far.Folds, RecallsShared: far.RecallsShared, CallsDefer: far.Defers || far.CallsDefer,
		CallsAnything: far.AnyTable || far.CallsAnything, NeedsAnswers: true, Signals: far.Signals,
	}
}

// AsCall returns what a function amounts to for a statement that has the gateway run it.
func (c *Catalog) AsCall(f *Function) *Function {
	far, called := Usage{Effects: f.Effects, Footprint: f.Footprint}, *f
	called.Reach, called.Effects, called.Footprint = Anywhere, callingEffects(f, far), c.calledFootprint(far)
	called.Code, called.Rereads = true, f.Rereads
	return &called
}

// ReturnsVoid reports whether f has no result.
func (f *Function) ReturnsVoid() bool { return f.Result == voidOID }

func (c *Catalog) calledFootprint(far Usage) Footprint {
	called := Footprint{}
	for oid, touch := range far.Footprint {
		if called[oid] = touch & (CallReads | CallWrites | Revisits); touch&(Reads|Refers) != 0 {
			called[oid] |= CallReads
		}
		if touch&Writes != 0 {
			called[oid] |= CallWrites
		}
	}
	for _, r := range c.relations {
		if far.AnyTable {
			called[r.OID] |= CallReads | CallWrites
		}
	}
	return called
}

// rewrite gives a function the body which shards should have, if that takes more than guards.
func (c *Catalog) rewrite(f *Function, settings []string) {
	if f.Reach == Unknown && !f.ChangesSchema || f.layout == nil {
		return
	}
	body := f.wanted
	if f.Calls && !f.ChangesSchema && f.layout() != nil {
		body = c.callingBody(f, settings)
	}
	if body = routine.PaceLoops(body, c.loopPaces(f)); body != f.wanted {
		f.wanted = routine.WithOwnText(body, f.whole.Text())
	}
}

func (c *Catalog) callingBody(f *Function, settings []string) string {
	results, _ := c.resultTypes(f)
	var whole string
	if row := c.TypeByOID(f.Result); row != nil && row.Kind == Composite && len(row.Fields) == 1 {
		whole = c.TypeName(f.Result).String()
	}
	var announced []string
	if f.OID == 0 { // a DO block
		common := c.CarriedSettings()
		announced = slices.DeleteFunc(slices.Clone(settings), func(name string) bool { return slices.Contains(common, name) })
	}
	spell := c.speller(f)
	posted := slices.DeleteFunc(f.callSites(), func(site int) bool { return !c.mayPost(f, site, spell) })
	body, ok := f.layout().With(routine.Calling{
		Posted: posted, AtHome: f.atHome, Announced: announced,
		Sites: f.calls, Paced: c.pacedCalls(f), Steady: f.Volatility != Volatile, Settings: settings, Results: results, Set: f.ReturnsSet, Whole: whole,
		Spell: spell, Spellings: c.transitionSpellings(f),
		PerStatement: c.hasTrigger(f, (*Relation).asksToAct),
		OnCopies:     slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool { return r.Kind == Reference }),
	}, func(code *routine.Code) *routine.Guards { return typing{c, code, f}.guards() })
	if !ok {
		return f.refusingBody("has thousands of statements that take values from other shards", "Split it into several functions or blocks.")
	}
	return body
}

// carried lists the settings of PostgreSQL that any role may change, less those that travel by other means or hold for a whole transaction.
//
//go:embed carried.txt
var carried string

func isCarried(setting string) bool {
	isOurs := strings.HasPrefix(setting, "sluice.") || strings.HasPrefix(setting, "sluice_")
	return strings.Contains(setting, ".") && !isOurs || slices.Contains(strings.Fields(carried), strings.ToLower(setting))
}

// CarriedSettings returns those that a call takes along, since some function may have changed them.
func (c *Catalog) CarriedSettings() []string { return c.carriedSettings() }

func (c *Catalog) carriedSettings(more ...*Function) (names []string) {
	for _, f := range slices.Concat(c.functions, more) {
		names = append(names, f.Clauses...)
		for _, s := range f.Sets {
			names = append(names, s.Name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !isCarried(name) })
}

// resultTypes returns those that an SQL function's last statement must give. It reports false if only a call can tell them.
func (c *Catalog) resultTypes(f *Function) (names []string, known bool) {
	sites := f.layout().Sites
	if f.Language != "sql" || f.Result == voidOID || len(sites) == 0 {
		return nil, true
	}
	types := []uint32{f.Result}
	if row := c.TypeByOID(f.Result); row != nil && row.Kind == Composite && (sites[len(sites)-1].Width() != 1 || len(row.Fields) == 1) {
		types = row.Fields
	} else if f.Result == pgtype.RecordOID && f.Results != nil {
		types = f.Results
	}
	for _, oid := range types {
		name := c.TypeName(oid)
		if name.Name == "" {
			return nil, false
		}
		names = append(names, name.String())
	}
	return names, true
}

// Block returns a DO block as a function for shard 0, with the body that shard is to run. It gives up once ctx ends.
func (c *Catalog) Block(ctx context.Context, source string) (f *Function, body string, err error) {
	f = newBlock(ctx.Done(), source)
	c.deriveValues(f)
	underived := *f
	c.deriveBody(f)
	if f.widen(c.functionUsage(f)); c.needsCalls(f) {
		c.chooseCalls(f, home{reach: ShardZero})
		f.restart(&underived)
		c.deriveBody(f)
		f.widen(c.functionUsage(f))
	}
	if ctx.Err() == nil {
		c.rewrite(f, c.carriedSettings(f))
	}
	return f, f.wanted, context.Cause(ctx)
}

func newBlock(done <-chan struct{}, source string) *Function {
	f := &Function{Name: "inline_code_block", Language: "plpgsql", Source: source, BodyLength: len(source), Volatility: Volatile, done: done}
	f.read()
	return f
}

// restart forgets all that has been derived of f, but for its calls.
func (f *Function) restart(underived *Function) {
	chosen, calls, code, bodies := f.chosen, f.calls, f.code, f.twoBodies
	*f = *underived
	f.chosen, f.calls, f.code, f.twoBodies = chosen, calls, code, bodies
}

// Cues are the writes at whose rows a table's hidden triggers wait for their turn, before and after the rows are written.
// Turn has those that queue a turn for their deferred triggers and checks, and Statement those whose statement triggers ask to act.
type Cues struct{ Before, After, Turn, Statement Write }

// CallsRowByRow reports whether any of these tables has a trigger that calls, and that must fire in the order of its rows.
func (c *Catalog) CallsRowByRow(tables []uint32) bool { return c.anyTrigger(tables, c.callsInOrder) }

// callsInOrder leaves out a deferrable trigger that only checks. Its order could show only in which error comes first.
func (c *Catalog) callsInOrder(t Trigger) bool {
	f := c.functionByOID[t.Function]
	return f != nil && f.Calls && t.Row && (!t.Deferrable || f.Writes || f.Draws || f.Stores || f.Notices)
}

// WritesInTurn reports whether any of them has a trigger that could tell in which order an insert's rows are written.
// One that fires before its row may call, or skip that. A deferrable one is queued as its row is written.
func (c *Catalog) WritesInTurn(tables []uint32) bool {
	return c.anyTrigger(tables, func(t Trigger) bool {
		return t.On&Insert != 0 && (t.Before || t.Deferrable && (c.callsInOrder(t) || c.notifiesForRows(t)))
	})
}

func (c *Catalog) anyTrigger(tables []uint32, test func(Trigger) bool) bool {
	return slices.ContainsFunc(tables, func(oid uint32) bool {
		r := c.relationByOID[oid]
		return r != nil && slices.ContainsFunc(r.Triggers, test)
	})
}

// WantedCues returns those that keep a table's triggers in order across shards.
func (c *Catalog) WantedCues(r *Relation) Cues {
	cues, root := c.ownCues(r), r
	for parent := c.relationByOID[r.Parent]; parent != nil && parent.Partitioned; parent = c.relationByOID[parent.Parent] {
		root = parent
	}
	if root != r && r.Spread() && !r.Partitioned { // the gateway counts the rows of an insert, whichever partitions they go to
		all := c.partitionCues(root)
		cues = Cues{Before: cues.Before | all.Before&Insert, After: cues.After | all.After&Insert}
	}
	cues.Turn, cues.Statement = c.turns()[r.OID], c.askingWrites(r)
	return cues
}

func (c *Catalog) partitionCues(r *Relation) Cues {
	cues := c.ownCues(r)
	for _, oid := range r.heirs {
		its := c.partitionCues(c.relationByOID[oid])
		cues = Cues{Before: cues.Before | its.Before, After: cues.After | its.After}
	}
	return cues
}

func (c *Catalog) ownCues(r *Relation) (cues Cues) {
	for _, t := range r.Triggers {
		if r.Kind == Distributed && !r.Partitioned && c.Shards > 1 && c.notifiesForRows(t) {
			cues.Before, cues.After = cues.Before|Insert, cues.After|Insert|t.On&Update
		}
		if f := c.functionByOID[t.Function]; f == nil || !f.Calls || r.asksToAct(t) || !r.Spread() && !r.actsBefore(t) || r.Partitioned {
			continue
		}
		if cues.After |= t.On &^ Truncate; t.Before {
			cues.Before |= t.On &^ Truncate
		}
		if r.Kind == Distributed && t.On&(Insert|Update) != 0 { // an insert may skip rows, or update others
			cues.Before |= Insert
		}
	}
	return cues
}

// FixedCalls returns the statements that f calls for, but for those that it builds.
func (f *Function) FixedCalls() (statements []string) {
	for _, i := range f.callSites() {
		if f.layout().Sites[i].Code.Dynamic == "" {
			statements = append(statements, f.calls[i].SQL())
		}
	}
	return statements
}
