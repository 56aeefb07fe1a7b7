package pool

import (
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// loan is a backend's state while it serves one demand.
type loan struct {
	Demand
	// current has the settings in force. Within a transaction they may differ from the backend's lasting ones.
	current *Profile
	// touched names the settings that the transaction has changed.
	touched []string
	// traced says that a statement has run that may have left anything behind.
	traced bool
	// unread says that one may have run PREPARE.
	unread bool
	// locked says that there may be session-level advisory locks.
	locked bool
	// misled says that queueCheck's statement has failed.
	misled bool
	// stretch is zero until a statement draws or recalls.
	stretch uint64
}

// Adopt gives an idle backend the settings of the demand for which it was taken,
// and readies it for statements planned for that schema version.
func (b *Backend) Adopt(d Demand) error {
	b.loan = loan{Demand: d, current: d.Profile}
	if err := b.limitPlans(); err != nil {
		return err
	}
	if b.lasting.naming != d.Profile.naming && !d.Fresh {
		b.learnDeclarations(d.Schema)
	}
	if s := &b.statements; s.full() || s.suspect || d.Schema > s.schema {
		if len(s.users) > 0 || s.full() {
			// PostgreSQL would replan by itself, but refuses if the result's types have changed.
			s.reset()
			b.QueueOnce("DEALLOCATE ALL")
		}
		s.schema, s.suspect = d.Schema, false
		if _, set := d.Profile.values[textSearchConfig]; set { // it may have been dropped, or made again
			b.queueValues(d.Profile, []string{textSearchConfig}, false)
		}
	}
	if b.lasting.settings != d.Profile.settings {
		b.queueValues(d.Profile, d.Profile.differences(b.lasting), false)
	}
	b.queueUnfold()
	if len(b.out) == 0 {
		return b.confirmReach()
	}
	if _, err := b.Run(); err != nil {
		b.Close()
		if b.history.private { // its past may be in the way, as temporary tables are of temp_buffers
			return ErrUnfit
		}
		return explainSetting(err)
	}
	b.lasting = d.Profile
	return b.confirmReach()
}

const textSearchConfig = "default_text_search_config"

// explainSetting rewords PostgreSQL's refusal of a value that it once accepted.
func explainSetting(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Code == "22023" {
		return sqlerr.Unsupported("RESET the setting.", "a setting of this session is no longer valid: %s", e.Message)
	}
	return err
}

// QueueSettings queues a change of settings for the rest of the transaction, and returns
// the number of statements queued. Rewound says that a savepoint was just restored.
func (b *Backend) QueueSettings(p *Profile, rewound bool) int {
	l := &b.loan
	if p.settings == l.current.settings && !rewound {
		return 0
	}
	names := p.differences(l.current)
	l.touched = union(l.touched, names)
	if rewound {
		names = l.touched
	}
	l.current = p
	return b.queueValues(p, names, true) + b.queueUnfold()
}

func union(a, b []string) []string {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// queueValues queues a statement for each of the named settings, which gives it p's value.
func (b *Backend) queueValues(p *Profile, names []string, local bool) int {
	b.history.define(p)
	isLocal := []byte{0}
	if local {
		isLocal[0] = 1
	}
	queue := func(name string) {
		// NULL resets. That leaves a custom setting empty, and gives an extension's its default.
		var value []byte
		if text, ok := p.values[name]; ok && (text != "" || !isCustom(name)) {
			value = append([]byte{}, text...)
		}
		sql := "SELECT pg_catalog.set_config($1, $2, $3)"
		if name == textSearchConfig {
			sql = "SELECT pg_catalog.set_config($1, sluice.text_search_config($2), $3)"
		}
		b.QueueOwn(sql, []byte(name), value, isLocal)
	}
	for _, name := range names {
		if name != "role" {
			queue(name)
		}
	}
	if slices.Contains(names, "role") { // last, since it limits what may be set
		queue("role")
	}
	return len(names)
}

// queueUnfold drops the plans that stored code may have made under other settings. Those hold
// its literals as they were read then, and the results of functions that claim to be immutable.
func (b *Backend) queueUnfold() int {
	folded := b.loan.current.planning
	stale := b.history.code != nil && (b.folded != folded || b.unfolding)
	if b.folded = folded; !stale {
		return 0
	}
	b.unfolding = true
	b.queueDiscard()
	return 1
}

func (b *Backend) queueDiscard() {
	b.discards++
	b.QueueOwn(discardPlans)
}

const (
	discardPlans     = "DISCARD PLANS"
	discardSequences = "DISCARD SEQUENCES"
)

// completed takes a command's tag. A queued DISCARD counts only now, since an error before it would have skipped it.
func (b *Backend) completed(tag []byte) {
	switch string(tag) {
	case discardPlans + "\x00":
		b.discards--
		b.unfolding = b.unfolding && b.discards > 0
	case discardSequences + "\x00":
		b.stretch = b.nextStretch
	}
}

// Replan drops the backend's plans, at once. A transaction whose snapshot is older than the last change
// of schema needs that before it begins: only the planner checks that an index holds all of a snapshot's rows.
func (b *Backend) Replan() error {
	b.queueDiscard()
	_, err := b.Run()
	return err
}

// Admit must precede each of a user's statements. It returns the number of statements that it has queued.
func (b *Backend) Admit(c Conduct) (queued int) {
	l := &b.loan
	declared := b.server.declarationsAt(l.Schema)
	if !c.NoCode && b.history.misleads(l.Session, l.current, declared) {
		b.queueCheck(declared)
		queued++
	}
	if c.Folds {
		b.queueDiscard()
		queued++
	}
	if c.Draws || c.Recalls {
		queued += b.queueDraws()
	}
	if c.Forgets {
		b.QueueOwn(discardSequences)
		queued++
	}
	b.Record(c)
	return queued
}

// Record is Admit for a statement that runs inside another, which has been admitted for it too.
func (b *Backend) Record(c Conduct) {
	l := &b.loan
	b.history.record(l.Demand, l.current, c, b.server.declarationsAt(l.Schema))
	l.traced = l.traced || !c.Traceless
	l.unread = l.unread || c.Unread && !c.Traceless
	l.locked = l.locked || l.traced || c.KeepsLocks
}

// unfinished reports whether Finish has anything to do.
func (b *Backend) unfinished() bool {
	return !b.broken && (b.InTransaction() || b.loan.traced || b.loan.locked)
}

// Finish rolls back, and waits for that. All earlier replies must have been read.
//
// It also ends what code may have left for the rest of the session. That does not make the backend fit for
// others. It keeps locks from outliving their use, and its own session from depending on which backend it gets.
func (b *Backend) Finish() {
	if !b.unfinished() {
		return
	}
	if b.InTransaction() {
		b.QueueOwn("ROLLBACK")
	}
	if b.loan.traced {
		for _, sql := range []string{"RESET ROLE", "RESET ALL", "CLOSE ALL", "UNLISTEN *", "DISCARD TEMP"} {
			b.QueueOwn(sql)
		}
		b.lasting, b.loan.traced = plain, false
	}
	if b.loan.unread {
		b.QueueOwn("SELECT sluice.forget_prepared()")
		b.loan.unread = false
	}
	if b.loan.locked {
		b.QueueOwn("SELECT sluice.backend_unlock_all()")
		b.loan.locked = false
	}
	if _, err := b.Run(); err != nil {
		b.Close()
	}
}

// plain has the settings of a new backend.
var plain = NewProfile("", "")
