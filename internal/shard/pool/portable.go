package pool

import "bytes"

// A schema is portable if all its functions compile alike under every search path and role. Most are,
// and then a backend that has run stored code can still move between tenants' schemas and roles.

func (s *Server) portable(schema uint64) bool { return schema != 0 && s.portableAt.Load() == schema }

// learnPortable asks an idle backend about a schema version, unless another has been asked.
func (b *Backend) learnPortable(schema uint64) {
	s := b.server
	if last := s.examined.Load(); schema <= last || !s.examined.CompareAndSwap(last, schema) {
		return
	}
	b.QueueOwn("SELECT sluice.compiles_alike()")
	reply, err := b.Run()
	switch {
	case err != nil:
		s.examined.CompareAndSwap(schema, schema-1) // for the next to try
	case bytes.Equal(reply.Value, []byte{1}):
		s.portableAt.Store(schema)
	}
}

// checkCompiled restarts a transaction that has changed its search path or role, unless the schema is portable.
const checkCompiled = "SELECT sluice.check_compiled()"

// failed takes the body of an ErrorResponse.
func (b *Backend) failed(body []byte) {
	b.loan.misled = b.loan.misled || bytes.Contains(body, []byte("function sluice.check_compiled()"))
}
