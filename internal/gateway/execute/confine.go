package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Confine has statements, and all that their code calls for, run on the shards as in a SECURITY DEFINER function of the
// current role. PostgreSQL lets no code change its role there. That lasts until release is called.
func (e *Env) Confine() (release func()) {
	free := e.txn
	e.txn, e.confined = confinement{free, e}, true
	return func() { e.txn, e.confined = free, false }
}

type confinement struct {
	transaction
	env *Env
}

func (c confinement) send(b txn.Batch) (answers, error) {
	b.Statements = slices.Clone(b.Statements)
	for i := range b.Statements {
		if s := &b.Statements[i].Statement; !s.Resumes() && !isOwn(s) {
			renest(s).Foreign = true
		}
	}
	if b.Times.Transaction == 0 {
		b.Times = c.env.Times(true)
	}
	return c.transaction.send(b)
}

// isOwn reports whether a statement only calls one of Sluice's functions.
func isOwn(s *shardwire.Statement) bool {
	return s.Options&(shardwire.Privileged|shardwire.Heard) == shardwire.Privileged && s.Access.NoCode()
}
