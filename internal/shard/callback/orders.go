package callback

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/shard/desk"
)

// Orders takes the node's orders to the backends that wait for them. A backend's query is the ticket of its last report.
type Orders struct {
	mu sync.Mutex
	// byTicket has a slot from when either side comes until the order is taken or withdrawn, or the backend is told to ask again.
	byTicket map[string]chan []byte
}

// OpenOrders serves until ctx ends.
func OpenOrders(ctx context.Context, dataDir string) (*Orders, error) {
	o := &Orders{byTicket: map[string]chan []byte{}}
	column := &pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("o"), DataTypeOID: pgtype.TextOID}}}
	return o, desk.Open(ctx, dataDir, desk.Callbacks, func() desk.Clerk {
		silence := time.NewTimer(desk.MaxSilence)
		return func(ticket string, send func(pgproto3.BackendMessage)) {
			send(column)
			send(&pgproto3.DataRow{Values: [][]byte{o.take(ticket, silence)}})
			send(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
		}
	})
}

// slot needs o.mu.
func (o *Orders) slot(ticket string) chan []byte {
	if o.byTicket[ticket] == nil {
		o.byTicket[ticket] = make(chan []byte, 1)
	}
	return o.byTicket[ticket]
}

// Post may be called once for a ticket. Withdraw must follow.
func (o *Orders) Post(ticket string, order []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.slot(ticket) <- order
}

// Withdraw forgets an order, whether or not it has been taken.
func (o *Orders) Withdraw(ticket string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.byTicket, ticket)
}

// take returns nil if no order comes in time.
func (o *Orders) take(ticket string, silence *time.Timer) []byte {
	o.mu.Lock()
	slot := o.slot(ticket)
	o.mu.Unlock()
	silence.Reset(desk.MaxSilence)
	defer silence.Stop()
	select {
	case order := <-slot:
		return order
	case <-silence.C:
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(slot) == 0 {
		delete(o.byTicket, ticket)
	}
	return nil
}
