package pool

import (
	"bytes"
	"errors"
	"sync"
)

// maxReaches bounds declarations.reaches.
const maxReaches = 64 << 10

// declarations is what is known of the types that one schema version's functions declare. Mostly each
// name can mean only one type, and then a backend that has run stored code can still move between
// tenants' schemas and roles. Nil stands for a version in which that is not so, or not yet known.
type declarations struct {
	schema uint64
	// schemas is the result of sluice.declared_schemas.
	schemas []byte

	mu sync.Mutex
	// reaches says, by Profile.reach, whether all the types can be found. Where one cannot, a function must fail to compile.
	reaches map[string]bool
}

func (s *Server) declarationsAt(schema uint64) *declarations {
	if d := s.declared.Load(); d != nil && d.schema == schema {
		return d
	}
	return nil
}

// reachedBy reports whether all the declared types can be found under p, and whether that is known.
func (d *declarations) reachedBy(p *Profile) (reached, known bool) {
	if d == nil {
		return false, true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	reached, known = d.reaches[p.reach]
	return reached, known
}

// learnDeclarations asks an idle backend about a schema version, unless another has been asked.
func (b *Backend) learnDeclarations(schema uint64) {
	s := b.server
	if last := s.examined.Load(); schema <= last || !s.examined.CompareAndSwap(last, schema) {
		return
	}
	b.QueueOwn("SELECT sluice.declared_schemas()")
	reply, err := b.Run()
	switch {
	case err != nil:
		s.examined.CompareAndSwap(schema, schema-1) // for the next to try
	case len(reply.Value) > 0:
		s.declared.Store(&declarations{schema: schema, schemas: reply.Value, reaches: map[string]bool{}})
	}
}

// ErrUnfit says that a backend has turned out not to suit a demand. It must be put back, and another one taken.
var ErrUnfit = errors.New("the backend does not suit the session")

// confirmReach checks what the pool presumed when it lent a backend whose code ran under another path or role.
func (b *Backend) confirmReach() error {
	l := &b.loan
	if code := b.history.code; code == nil || code.ranOnlyUnder(l.Profile) || b.history.isOwn(l.Session) {
		return nil
	}
	d := b.server.declarationsAt(l.Schema)
	reached, known := d.reachedBy(l.Profile)
	if !known {
		b.QueueOwn("SELECT sluice.reaches($1)", d.schemas)
		reply, err := b.Run()
		if err != nil {
			return err
		}
		reached = bytes.Equal(reply.Value, []byte{1})
		d.note(l.Profile, reached)
	}
	if !reached {
		return ErrUnfit
	}
	return nil
}

func (d *declarations) note(p *Profile, reached bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.reaches) >= maxReaches {
		clear(d.reaches)
	}
	d.reaches[p.reach] = reached
}

// queueCheck restarts a transaction that has changed its search path or role, unless its functions compile as they have here.
func (b *Backend) queueCheck(d *declarations) {
	var schemas []byte
	if d != nil {
		schemas = d.schemas
	}
	b.QueueOwn("SELECT sluice.check_compiled($1)", schemas)
}

// failed takes the body of an ErrorResponse.
func (b *Backend) failed(body []byte) {
	b.loan.misled = b.loan.misled || bytes.Contains(body, []byte("function sluice.check_compiled(")) ||
		bytes.Contains(body, []byte(`function "sluice"."check_compiled"(`))
}

// HasOthersCode reports whether another session has run stored code here.
func (b *Backend) HasOthersCode() bool {
	return b.history.code != nil && b.history.code.session != b.loan.Session
}
