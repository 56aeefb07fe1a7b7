package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var errNoStatementSnapshot = sqlerr.New(sqlerr.CodeInternal, "a step of a READ COMMITTED statement was not announced")

// cutCommitted is cutWave at READ COMMITTED. A statement must see all that the one before it saw,
// so in general only statements for the same shard go together, and that shard runs them in order.
func (a *Attempt) cutCommitted(r *Run) int {
	from := r.wave.from
	to := from + 1
	if !r.standsAlone(from) {
		return to
	}
	for to < len(r.Statements) && r.standsAlone(to) && r.Statements[to].Shard == r.Statements[from].Shard {
		to++
	}
	// Plain inserts see no snapshot.
	if inserts := r.keyedRun(from, func(s *Statement) bool { return s.Access.Blind() && s.Changes() && !r.ChecksKeys }); inserts > to {
		return inserts
	}
	// Plain reads wait for nothing, so a snapshot that is taken now serves them all.
	if reads := r.keyedRun(from, func(s *Statement) bool { return !s.Blind() && a.imports(s) }); reads > to+1 {
		r.wave.sight = shared
		return reads
	}
	return to
}

// keyedRun returns the end of the whole statements from i on that name their keys and pass a test.
func (r *Run) keyedRun(i int, test func(*Statement) bool) int {
	for ; i < len(r.Statements) && r.standsAlone(i); i++ {
		s := &r.Statements[i]
		if !s.Access.Proved() || s.Access.Keys.All || len(s.Access.Keys.Hashes) == 0 || !test(s) {
			break
		}
	}
	return i
}

// imports reports whether a part can run off its shard's branch, on an imported snapshot.
func (a *Attempt) imports(s *Statement) bool {
	branch := a.branchOn(s.Shard)
	return s.Effect == shardwire.Reads && (branch == nil || !branch.busy() && !branch.neededBy(s))
}

// chooseCommittedSight gives all parts and steps of a READ COMMITTED statement one snapshot. Parts
// import it where they can. A branch cannot, so it holds commits back until its last step has begun.
func (a *Attempt) chooseCommittedSight(r *Run) error {
	w, v := &r.wave, &a.view
	if a.chooseNestedSight(r) {
		return nil
	}
	if r.standsAlone(w.from) && !r.sharesWithCalls() {
		// A cursor may be closed before its shard has told which snapshot it took, and a commit must know that.
		if r.Pauses && a.mayWrite(r) && r.stepsWhile(w.from, func(s *Statement) bool { return !s.Blind() && a.imports(s) }) >= w.to {
			w.sight = shared
		}
		return nil
	}
	// The volatile triggers of a COPY take a snapshot for each of their statements anyway, unless they run on every copy of a table.
	seeing := slices.DeleteFunc(slices.Clone(r.statements()), func(s Statement) bool {
		return s.Blind() || s.copiesIn() && s.Access.Steady == "" && !r.CopySees
	})
	switch {
	case len(seeing) == 0:
		return nil
	case v.unshared:
		return errNoStatementSnapshot
	case !v.at.IsZero():
		w.sight = shared
		return a.checkAnnounced(seeing)
	}
	seeing = append(seeing, r.Later...)
	goesOn := w.to == len(r.Statements) && r.More
	if len(seeing) == 1 && !r.sharesWithCalls() && (!goesOn || !a.imports(&seeing[0])) {
		v.unshared = true
		return nil
	}
	w.sight = shared
	for i := range seeing {
		if s := &seeing[i]; !s.Blind() && !a.imports(s) {
			branch, err := a.ensureBranch(s.Shard, r.Flags.Has(shardwire.Bulk))
			if err != nil {
				return err
			}
			if !slices.Contains(w.gated, branch) {
				w.gated = append(w.gated, branch)
			}
		}
	}
	return nil
}

// checkAnnounced makes sure that a later step can see the statement's snapshot.
func (a *Attempt) checkAnnounced(parts []Statement) error {
	for i := range parts {
		branch := a.branchOn(parts[i].Shard)
		if !a.imports(&parts[i]) && (branch == nil || !branch.held) {
			return errNoStatementSnapshot
		}
	}
	return nil
}
