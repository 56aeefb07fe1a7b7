package primary

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const byteaOID = 17

// pipeline is what one request sends to its backend.
type pipeline struct {
	// steps has each statement in order, and nil for the node's own.
	steps []*shardwire.Statement
	// held is the step whose Bind must complete before rest is sent, or -1.
	held int
	rest []byte
	// copying is the step that reads CopyData, after which comes rest, or -1.
	copying int
	// taken are the turns to give back if their statement matches no row.
	taken []uint64
}

func (p *pipeline) own(n int) { p.steps = append(p.steps, make([]*shardwire.Statement, n)...) }

// run executes r's statements on the backend, and settles if r goes on to commit.
func (b *branch) run(r *shardwire.Request, taken []uint64) *failure {
	if r.Isolation == shardwire.Bare && b.pid == 0 {
		defer b.t.beginBare()()
	}
	p := pipeline{steps: make([]*shardwire.Statement, 0, 8), held: -1, copying: -1, taken: taken}
	if f := b.queueStart(r, &p); f != nil {
		return f
	}
	var head []byte
	untimed := r.Times.Transaction != 0
	for i := range r.Statements {
		s := &r.Statements[i]
		last := i == len(r.Statements)-1
		if untimed && s.Options&shardwire.Rewinds == 0 {
			told := fmt.Appendf(nil, "%d,%d,%d,%d,%d", r.Times.Transaction, r.Times.Statement, r.Term, r.Attempt.Session, r.Attempt.Seq)
			b.backend.QueueOwn("SELECT sluice.set_clock($1, $2)", told, b.t.token)
			untimed = false
			p.own(1)
		}
		if r.Role != "" && s.Options&(shardwire.Describe|shardwire.Rewinds) == 0 {
			p.own(b.backend.Admit(conduct(r, s)))
		}
		if f := b.queueStatement(r, s); f != nil {
			b.backend.Close()
			return f
		}
		if last && b.holding && s.Options&(shardwire.CopiesIn|shardwire.Describe) == 0 {
			b.backend.QueueFlush()
			p.held, head = len(p.steps), b.backend.Detach()
		}
		if s.Options&shardwire.Describe == 0 {
			b.backend.QueueExecute()
		}
		if r.Flags&shardwire.Prompt != 0 && !last {
			b.backend.QueueFlush()
		}
		if s.Options&shardwire.CopiesIn != 0 {
			p.copying, head = len(p.steps), b.backend.Detach()
		}
		p.steps = append(p.steps, s)
		if s.Options&shardwire.Rewinds != 0 {
			p.own(b.backend.QueueSettings(b.profileOf(r), true))
		}
	}
	b.queueEnd(r, &p)
	if len(p.steps) == 0 {
		return nil
	}
	b.backend.QueueSync()
	if head != nil {
		p.rest = b.backend.Detach()
	}
	started := time.Now()
	f := b.relay(r, &p, head)
	if f == nil {
		b.t.learnSpeed(r, time.Since(started), len(b.rows), b.sentRows)
	}
	return f
}

func conduct(r *shardwire.Request, s *shardwire.Statement) pool.Conduct {
	if s.Effect == shardwire.RunsCode {
		return pool.Conduct{Draws: r.Isolation != shardwire.Bare && r.Flags&shardwire.OnlyLocks == 0}
	}
	return pool.Conduct{Traceless: true, NoCode: r.Schema == 0}
}

func (b *branch) profileOf(r *shardwire.Request) *pool.Profile {
	return pool.NewProfile(cmp.Or(r.Role, superuser), r.Settings)
}

// queueStart queues what must precede r's statements.
func (b *branch) queueStart(r *shardwire.Request, p *pipeline) *failure {
	switch {
	case b.backend.Broken():
		return fail(shardwire.Unavailable, "the shard lost its connection to PostgreSQL")
	case b.pid != 0 && !b.backend.InTransaction():
		return protocolError("the branch's transaction has ended")
	case b.pid != 0:
		if len(r.Statements) > 0 && r.Statements[0].Options&shardwire.Rewinds == 0 {
			p.own(b.backend.QueueSettings(b.profileOf(r), false))
		}
	case r.Isolation == shardwire.Bare:
		b.backend.Admit(pool.Conduct{})
		b.backend.QueueOwn("SET default_transaction_read_only = off")
		if _, err := b.backend.Run(); err != nil {
			return classify(err)
		}
	default:
		n, f := b.queueBegin(r)
		p.own(n)
		return f
	}
	return nil
}

// queueStatement queues s up to its Execute, and notes what it may do.
func (b *branch) queueStatement(r *shardwire.Request, s *shardwire.Statement) *failure {
	if s.Options&shardwire.Describe != 0 {
		b.backend.QueueDescribe(s.SQL, s.ParamTypes)
		return nil
	}
	if s.Effect != shardwire.Reads {
		b.wrote = true
		b.work.Keys.Add(s.Keys)
		b.unsettled = b.unsettled || r.Flags&shardwire.Deferrable != 0
	}
	if s.Effect == shardwire.RunsCode {
		b.ranCode, b.unsettled = true, true
	}
	types, bind, schema := s.ParamTypes, s.Bind, r.Schema
	if s.Options&shardwire.Once != 0 || b.changesSchema {
		schema = 0
	}
	if s.Options&shardwire.Privileged != 0 {
		var ok bool
		if types, bind, ok = withToken(types, bind, b.t.token); !ok {
			return protocolError("malformed parameters")
		}
	}
	queueBind(b.backend, s, types, bind, schema)
	if s.Options&shardwire.WithRowDescription != 0 {
		b.backend.QueueDescribePortal()
	}
	return nil
}

func queueBind(backend *pool.Backend, s *shardwire.Statement, types []uint32, bind []byte, schema uint64) {
	if s.Options&shardwire.Literal != 0 {
		backend.QueueLiteral(s.SQL, types, bind, schema)
	} else {
		backend.QueueBind(s.SQL, types, bind, schema)
	}
}

// queueEnd queues what follows r's statements.
func (b *branch) queueEnd(r *shardwire.Request, p *pipeline) {
	queue := func(sql string) {
		b.backend.QueueOwn(sql)
		p.own(1)
	}
	switch {
	case r.Isolation == shardwire.Bare && b.pid == 0:
		return
	case r.Then == shardwire.Release:
		queue("ROLLBACK")
		return
	case r.Then != shardwire.Keep && b.unsettled:
		// Held cursors and deferred triggers would run inside COMMIT, where they
		// could block, or switch off the wait for a standby.
		if b.ranCode {
			queue("CLOSE ALL")
		}
		queue("SET CONSTRAINTS ALL IMMEDIATE")
		b.unsettled = false
	}
	if b.wrote && b.work.Xid == 0 && r.Flags&shardwire.OnlyLocks == 0 {
		p.steps = append(p.steps, selectXid)
		b.backend.QueueOwn(selectXid.SQL)
	}
}

// selectXid is the step that learns the branch's xid.
var selectXid = &shardwire.Statement{SQL: "SELECT pg_catalog.pg_current_xact_id_if_assigned()"}

// beginBare protects the holders while a statement runs outside a transaction
// block. Its commits bypass the ledger, so the function returned adds a mark.
func (t *term) beginBare() (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bare++
	for _, h := range t.holders {
		h.awaited = true
	}
	return func() {
		mark := t.spareMark()
		t.mu.Lock()
		defer t.mu.Unlock()
		t.bare--
		if mark != nil {
			t.ledger.AddMark(mark)
		}
	}
}

// withToken adds a binary bytea parameter to the body of a Bind.
func withToken(types []uint32, bind, token []byte) (outTypes []uint32, out []byte, ok bool) {
	if len(bind) == 0 {
		bind = make([]byte, 6)
	}
	take := func(n int) []byte {
		if ok = ok && n <= len(bind); !ok {
			return make([]byte, 4)
		}
		field := bind[:n]
		bind = bind[n:]
		return field
	}
	ok = true
	formats := take(2 * int(binary.BigEndian.Uint16(take(2))))
	count := int(binary.BigEndian.Uint16(take(2)))
	values := bind
	for range count {
		take(max(0, int(int32(binary.BigEndian.Uint32(take(4))))))
	}
	if len(formats) == 0 {
		formats = []byte{0, 0}
	}
	if len(formats) == 2 {
		formats = slices.Repeat(formats, count)
	}
	if !ok || len(formats) != 2*count {
		return nil, nil, false
	}
	out = binary.BigEndian.AppendUint16(nil, uint16(count+1))
	out = append(append(out, formats...), 0, 1)
	out = binary.BigEndian.AppendUint16(out, uint16(count+1))
	out = append(out, values[:len(values)-len(bind)]...)
	out = pgwire.AppendValue(out, token)
	outTypes = make([]uint32, count+1)
	copy(outTypes, types)
	outTypes[count] = byteaOID
	return outTypes, append(out, bind...), true
}
