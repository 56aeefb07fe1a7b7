package plan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// maxPrograms is how many Callers a Query keeps Programs for.
const maxPrograms = 8

// spreader keeps the text and not its tree, which is a hundred times larger and which most statements never need again.
type spreader struct {
	source   source
	programs atomic.Pointer[[]keptProgram]
}

type keptProgram struct {
	caller  Caller
	program *physical.Program
}

// AsWhole returns the Program that runs Whole.
func (q *Query) AsWhole() *physical.Program {
	p := q.asWhole.Load()
	if p == nil {
		p = &physical.Program{Ending: &physical.Return{Step: q.Whole, Output: physical.Output{CopyOut: q.CopyOut}}, Steps: []*physical.Step{q.Whole}}
		q.asWhole.Store(p)
	}
	return p
}

// Spread returns the Program that runs the statement across shards, or refuses. The Describer is used only if none is known for such a Caller.
func (q *Query) Spread(ctx context.Context, d Describer, caller Caller) (*physical.Program, error) {
	if q.spread.source.catalog == nil {
		return q.AsWhole(), nil
	}
	if caller.Method == Sized {
		return q.spread.source.programInTurn(ctx, d, caller)
	}
	var known []keptProgram
	if p := q.spread.programs.Load(); p != nil {
		known = *p
	}
	for _, p := range known {
		if slices.Equal(p.caller.ParamTypes, caller.ParamTypes) && p.caller.ReadsCommitted == caller.ReadsCommitted &&
			p.caller.Restricted == caller.Restricted && p.caller.Method == caller.Method && p.caller.NumbersFirst == caller.NumbersFirst &&
			p.caller.SpellsDates == caller.SpellsDates && p.caller.Large == caller.Large {
			return p.program, nil
		}
	}
	caller.ParamTypes = slices.Clone(caller.ParamTypes)
	program, err := q.spread.source.programInTurn(ctx, d, caller)
	if err != nil && len(known) == 0 { // or else some steps may have run
		return nil, q.tryFar(err)
	} else if err != nil {
		return nil, err
	}
	kept := append([]keptProgram{{caller, program}}, known[:min(len(known), maxPrograms-1)]...)
	q.spread.programs.Store(&kept)
	return program, nil
}

func (s source) program(ctx context.Context, d Describer, caller Caller) (_ *physical.Program, err error) {
	defer contain(&err)
	oneWrite := false
	begin := func() *builder {
		return &builder{
			ctx: ctx, describer: d, caller: caller, oneWrite: oneWrite, inputs: map[string]*pg.SelectStmt{}, named: map[string]input{},
			acting: map[*physical.Step]bool{}, changing: map[*physical.Step]bool{}, callsWrite: map[*physical.Step]shardwire.Tables{},
			once: map[*physical.Step]bool{}, rereads: map[*physical.Step]*footprint{},
		}
	}
	b := begin()
	program, err := b.build(s, nil)
	if oneWrite = errors.Is(err, errEntangled); oneWrite {
		b = begin()
		program, err = b.build(s, nil)
	}
	if (err == nil || isRefusal(err)) && len(b.steps) > 0 && b.lostRows(b) != nil {
		earlier := b
		b = begin()
		program, err = b.build(s, earlier)
	}
	if (err == nil || isRefusal(err)) && b.seenLate != "" {
		again := begin()
		again.readsFirst = b.seenLate
		if early, failure := again.build(s, nil); failure == nil && again.lostRows(again) == nil {
			b, program, err = again, early, nil
		}
	}
	if b.failure != nil {
		return nil, b.failure
	}
	if isRefusal(err) && caller.Method != Modest && (caller.Method == Sized || b.reachedFar) {
		caller.Method = Modest
		return s.program(ctx, d, caller)
	}
	if isRefusal(err) && b.rights != nil {
		// Describing a step already needs the right to the schemas that it names.
		caller.Restricted = true
		if program, err := s.program(ctx, d, caller); err == nil {
			return program, nil
		}
	}
	if err != nil {
		return nil, err
	}
	program.Check, program.Rights, program.Restricted = b.check, b.rights, b.caller.Restricted
	return program, nil
}

// builder makes a Program by rewriting a statement. Whatever a part of it needs and cannot find on
// its shards is gathered by an earlier step, and takes its place in the tree as an input.
type builder struct {
	*analysis
	ctx       context.Context
	describer Describer
	caller    Caller

	draft
	check  string
	rights []physical.Right
	// oneWrite says that the statement becomes a physical.Write.
	oneWrite bool
	// acting has the steps that call a writing function, and changing those that may write users' rows in any way.
	acting, changing map[*physical.Step]bool
	// once has those that a JoinLock must not repeat.
	once map[*physical.Step]bool
	// rereads has the tables that each step's volatile functions use for row after row.
	rereads map[*physical.Step]*footprint
	// callsWrite has the tables that each step's calls may write, and seenLate those that some step has read after they were written.
	// readsFirst is the seenLate of an earlier builder.
	callsWrite           map[*physical.Step]shardwire.Tables
	seenLate, readsFirst shardwire.Tables
	// rewriting is a reference table whose locked rows a later step writes on every copy.
	rewriting *catalog.Relation
	// readsAsOwner says that some step reads a view's table with its owner's rights.
	readsAsOwner bool
	// replaced has the names of the tables in whose place some attempt has put a subquery.
	replaced []string
	// leading, unless nil, is the table of which only the first rows have been gathered.
	leading *scope.Source
	// listing says that the query being planned is the List of a JoinLock.
	listing bool
	// reachedFar says that some attempt has used what the Modest Method would not.
	reachedFar bool
	// failure is why an estimate could not be had.
	failure error
	// passesOIDs says that some input has a column of type oid.
	passesOIDs bool
	// inputs has the query that each name in scope.InputSchema stands for.
	inputs map[string]*pg.SelectStmt
	// received is the latest input, and named has them all.
	received input
	named    map[string]input
	// collated says that some expression may have another collation than the default, and mixed that two such may meet.
	collated, mixed bool
	// keepsDomains says that gathered values must get their domains back.
	keepsDomains bool
	// castsRows says that some whole row is cast, which would check the domains that its fields have lost.
	castsRows bool
	rendered  *rendering
	names     int
	attempts  int
}

// fragment is a statement that can run as it stands, and how to run it. It is not a step yet.
type fragment struct {
	node *pg.Node
	// scattered says that it runs on the shards that step names. Else one backend gives the whole result.
	scattered bool
	// byLocks says that it is a step such as blindByLocks describes.
	byLocks bool
	// gathered has its columns, if they go to later steps.
	gathered []Column
	step     physical.Step
	// output, insert and first count only if it becomes the last step.
	output physical.Output
	insert dealtInsert
	first  *physical.FirstRows
	// count, if set, takes the place of all that: the steps so far are the whole statement.
	count *physical.Count
}

// onCopies reports whether every shard runs f on its own copy.
func (f fragment) onCopies() bool {
	_, ok := f.step.Dispatch.(*physical.Copies)
	return ok
}

// everyCopy returns such a step, without its text.
func everyCopy(afresh bool) physical.Step {
	return physical.Step{Route: physical.Route{All: true}, Dispatch: new(physical.Copies), Conduct: physical.Conduct{Afresh: afresh}}
}

// build makes the Program. Earlier, if not nil, has done so before, and lost the types of some rows.
func (b *builder) build(s source, earlier *builder) (*physical.Program, error) {
	statements, err := sqltext.Parse(cmp.Or(s.abridged.sql, s.sql))
	if err != nil {
		return nil, err
	}
	node := statements[0].Stmt
	copyOut := node.GetCopyStmt()
	if copyOut != nil {
		node = s.copiedQuery(copyOut)
	}
	s.spreads, s.numbersFirst, s.restricted = true, b.caller.NumbersFirst, b.caller.Restricted
	if b.analysis, err = s.analyze(node); err != nil {
		return nil, err
	}
	if err := b.survey(); err != nil {
		return nil, err
	}
	b.check = cmp.Or(b.check, b.bodyCheck)
	if !b.rewritten && copyOut == nil {
		b.rendered = &rendering{Step: b.asWritten(), node: node}
	}
	b.exposeHiddenKeys()
	if copyOut != nil && b.bound.Root.Target != nil && b.bound.Root.Outputs == nil && !b.bound.Root.Open {
		return nil, sqlerr.New(sqlerr.CodeUnsupported, "COPY query must have a RETURNING clause")
	}
	if copyOut != nil && b.writesIdentity() && !b.foreign {
		if err := b.analyzeCopied(); err != nil {
			return nil, err
		}
	}
	want, err := b.describe(node)
	if err != nil {
		return nil, err
	}
	if earlier != nil {
		b.rendered = nil
		b.castRows(b.lostRows(earlier))
	}
	b.dropFirstTermsLengths()
	program, err := b.finish(copyOut, want)
	if isRefusal(err) && sqlerr.From(err).Code != sqlerr.CodeUnsupported {
		// PostgreSQL took the client's statement, so the fault is in what it was turned into.
		refusal := *errUnfit
		refusal.Detail = "Its rewritten form failed: " + sqlerr.From(err).Message
		return nil, &refusal
	}
	return program, err
}

// analyzeCopied does for the write in a COPY what NeedsAnalysis asks for. Describing a COPY does not look at its query.
func (b *builder) analyzeCopied() error {
	probe, err := b.rightsProbe()
	if err == nil {
		_, err = b.describeStep(&physical.Step{SQL: b.unabridge(probe)})
	}
	return err
}

// asWritten returns the client's own text, which saves printing a statement that needs no change.
func (b *builder) asWritten() *physical.Step {
	step := &physical.Step{SQL: b.sql}
	for i := range b.clientParams() {
		step.Args = append(step.Args, physical.Arg{Source: physical.FromClient, Index: i})
	}
	return step
}

// finish plans the statement, and makes its last step give the client what it expects.
func (b *builder) finish(copyOut *pg.CopyStmt, want []Column) (*physical.Program, error) {
	claims := b.claims(b.bound)
	f, err := b.planWhole()
	if err != nil {
		return nil, err
	}
	if b.overlocks {
		return nil, errOverlocks
	}
	if f.count != nil {
		return &physical.Program{Stages: b.stages, Ending: f.count, Steps: b.steps, Targets: b.targets}, b.checkShadows()
	}
	f.byLocks = f.byLocks || claims // an earlier step took the locks, if the subquery has left this one
	last, err := b.emit(f)
	if err != nil {
		return nil, err
	}
	copies, _ := last.Dispatch.(*physical.Copies)
	hashed := copies != nil && copies.Compared != nil && copies.Compared.Hashes
	combined := f.output.Order != nil || f.output.Limit != nil || f.output.Offset != nil || copies != nil
	if !b.rewritten && !hashed && tree.Equal(f.node, b.node, nil) && (copyOut == nil || !combined) {
		last.SQL, last.Verbatim, last.Args = b.sql, true, nil
	} else if err := cmp.Or(b.checkShadows(), b.checkColumns(f, want)); err != nil {
		return nil, err
	}
	var fold *physical.Fold
	var checkOnce string
	if copyOut != nil && last.Verbatim {
		f.output.CopyOut = new(copyFormat(copyOut))
	} else if copyOut != nil {
		f.output.Encode, err = copyEncoding(copyOut, want)
		checkOnce = emptyCopy(copyOut, want)
	} else if !f.scattered {
		fold = b.fold(f.node, want)
	}
	program := b.end(f, fold)
	program.CheckOnce = checkOnce
	return program, err
}

func (b *builder) planWhole() (fragment, error) {
	if b.oneWrite {
		return b.planOneWrite()
	}
	if b.readsFirst != "" {
		return b.planReadingFirst()
	}
	if locked, _ := b.unnamedLock(); locked != nil && b.locksAlike() {
		return b.lockEverywhere()
	}
	if before := b.draft; b.wantsFirstRows() {
		if f, err := b.try(b.node, b.onFirstRows); !isRefusal(err) {
			b.reachedFar = true
			return f, err
		}
		b.draft = before
	}
	return b.plan(b.node, true)
}

// survey looks at the whole statement before it is taken apart.
func (b *builder) survey() error {
	if b.node.GetCallStmt() != nil {
		return errKeyedCall
	}
	if err := b.checkKnown(); err != nil {
		return err
	}
	if b.sets != nil {
		return errSetsAcrossShards
	}
	if b.setsConstraintsMidway() && len(valuesOf(b.node.GetInsertStmt())) != 1 {
		return errConstraintsAcrossShards
	}
	if err := b.borrowFilled(); err != nil {
		return err
	}
	if err := b.pairPlaces(); err != nil {
		return err
	}
	b.keepsDomains = b.domainsMatter()
	b.surveyCollations()
	for _, table := range b.bound.Tables {
		if table == table.Query.Target && b.seesAllRows(table.Query) {
			return errTransition(table.Table.Relname)
		}
	}
	return nil
}

func (s source) isTemporary(v *pg.RangeVar) bool {
	return s.catalog.IsTemporary(v.GetSchemaname(), v.GetRelname())
}

var errSetsAcrossShards = sqlerr.Unsupported("Confine the statement to one shard key. Against recursion a trigger can use pg_trigger_depth().",
	"a function or trigger that changes a setting cannot run on several shards")

var errKeyedCall = sqlerr.Unsupported("Give its key as a constant or parameter, and use only rows with that key in the statement. To call it for a few rows, select their keys first.",
	"a function that stays on one key's shard cannot be given that shard here")

// checkColumns makes sure that the client gets the columns that it was promised.
func (b *builder) checkColumns(f fragment, want []Column) error {
	got, err := b.describe(f.node)
	if err == nil && !slices.EqualFunc(got[:len(got)-f.output.Hidden], want, func(a, b Column) bool { return a.Type == b.Type }) {
		return sqlerr.Unsupported("Select single columns, or cast the result to text or jsonb.", "a result column would lose its type on the way between shards")
	}
	return err
}

// plan returns a fragment for a statement that uses nothing from outside itself, and leaves the tree
// as it was. Last says that its rows go to the client, so that the gateway can merge and count them.
func (b *builder) plan(node *pg.Node, last bool) (fragment, error) {
	node = tree.Clone(node)
	if err := b.emptyUnused(node); err != nil {
		return fragment{}, err
	}
	if b.caller.Method == Sized {
		if err := b.dropStars(node); err != nil {
			return fragment{}, err
		}
	}
	if err := b.dissolveWith(node); err != nil {
		return fragment{}, err
	}
	if node.GetSelectStmt() != nil {
		return b.planSelect(node, last)
	}
	f, err := b.planWrite(node)
	if err != nil {
		return f, err
	}
	return f, b.checkOwnRows(node)
}

// emit appends a fragment to the program.
func (b *builder) emit(f fragment) (*physical.Step, error) {
	bound, err := b.bind(f.node)
	if err != nil {
		return nil, err
	}
	t := b.traits(f.node)
	step := &f.step
	b.named[b.received.name] = b.received
	if !f.scattered {
		if t.keyed != nil {
			return nil, errKeyedCall
		}
		step.Route = b.route(bound)
	} else if step.Dispatch == nil {
		step.Dispatch = b.narrowed(f, bound)
	}
	if f.scattered && b.passesOIDs && b.readsOIDs(bound) {
		return nil, errObjectIDs
	}
	if err := b.checkUpserts(step, bound); err != nil {
		return nil, err
	}
	b.exempt(step, bound, f.byLocks)
	if b.oneWrite {
		step.Target, err = b.change(bound.Root), b.checkJoinable(step, bound)
	} else {
		err = b.noteSight(step, t)
	}
	if err != nil {
		return nil, err
	}
	b.changing[step] = bound.Root.Target != nil || t.writes && t.userCode
	step.Rescans = b.rescanned(bound)
	b.acting[step], step.Polls = t.shows(), t.effects.Rereads && t.effects.Sleeps
	if t.writes || slices.ContainsFunc(bound.Queries, func(q *scope.Query) bool { return q.Target != nil || q.Select.GetLockingClause() != nil }) {
		step.Effect = max(b.effect, shardwire.Writes)
	}
	b.once[step] = !b.listing && (step.Effect != shardwire.Reads || step.Afresh || t.acts() || t.varies)
	if t.userCode && t.volatile && bound.Root.Target == nil {
		b.rereads[step] = b.footprintOfRows(bound)
	}
	if f.scattered && step.Route.All && step.Dispatch == nil && step.Effect == shardwire.Reads {
		step.Range = b.keyRange(bound, t)
	}
	if !f.scattered && b.joinCommit(f.node) {
		b.rewritten = true
	}
	f.node = b.printExactly(f, bound)
	switch d := step.Dispatch.(type) {
	case *physical.Deal:
		if d.Numbered {
			f.node = numbered(f.node)
		}
	case *physical.Copies:
		f.node, d.Compared = b.compare(step, bound)
	}
	step.Rowless = b.oneWrite && isRowless(f.node)
	printed, err := b.render(f.node)
	if err != nil {
		return nil, err
	}
	step.SQL, step.Args, step.AsOwner = printed.SQL, printed.Args, b.readsAsOwner
	b.addGather(step)
	return step, nil
}

// rendering is a statement as SQL, with its columns once they are known.
type rendering struct {
	*physical.Step
	node    *pg.Node
	columns []Column
}

// render remembers the last statement, which is often described and then emitted.
func (b *builder) render(node *pg.Node) (*rendering, error) {
	if b.rendered == nil || !tree.Equal(node, b.rendered.node, nil) {
		step, err := b.printStep(b.withInputs(node))
		if err != nil {
			return nil, err
		}
		b.rendered = &rendering{Step: step, node: tree.Clone(node)}
	}
	return b.rendered, nil
}

func (b *builder) describe(node *pg.Node) ([]Column, error) {
	step, err := b.render(node)
	if err != nil {
		return nil, err
	}
	if step.columns != nil {
		return step.columns, nil
	}
	description, err := b.describeStep(step.Step)
	step.columns = description.Columns
	return step.columns, err
}

func (b *builder) describeStep(step *physical.Step) (Description, error) {
	if err := context.Cause(b.ctx); err != nil {
		return Description{}, err
	}
	types := make([]uint32, len(step.Args))
	for i, arg := range step.Args {
		types[i] = arg.Type
		if arg.Source == physical.FromClient && arg.Index >= 0 && arg.Index < len(b.caller.ParamTypes) {
			types[i] = b.caller.ParamTypes[arg.Index]
		}
	}
	description, err := b.describeFitted(step.SQL, types)
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Position != 0 {
		elsewhere := *e
		elsewhere.Position = 0
		return Description{}, &elsewhere
	}
	return description, err
}

// describeFitted lets parameters of one known type share a number, as far as there are too many. No values are bound.
func (b *builder) describeFitted(sql string, types []uint32) (Description, error) {
	excess := len(types) - MaxParams
	if excess <= 0 {
		return b.describer.Describe(b.ctx, sql, types)
	}
	var kept []uint32
	numbers, ofType := make([]int, len(types)), map[uint32]int{}
	for i, oid := range types {
		if oid != 0 && ofType[oid] != 0 && excess > 0 {
			excess--
		} else {
			kept = append(kept, oid)
			ofType[oid] = len(kept)
		}
		numbers[i] = ofType[oid]
	}
	if err := CheckParamCount(len(kept)); err != nil {
		return Description{}, err
	}
	t := newTemplate(sql, func(n int) physical.Arg { return physical.Arg{Index: numbers[n-1]} })
	found, err := b.describer.Describe(b.ctx, t.fill(func(arg physical.Arg) string { return "$" + strconv.Itoa(arg.Index) }), kept)
	if err != nil {
		return Description{}, err
	}
	params := make([]uint32, len(types))
	for i, n := range numbers {
		params[i] = found.Params[n-1]
	}
	found.Params = params
	return found, nil
}
