package pellbrook

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	checkViolation = "23514"
	itemBits       = 3 // an order's id is its checkout's number and then these
)

var (
	// A pipeline cannot look at a row count before it commits, so selling a
	// listing again has to be an error: the table's check allows one sale.
	sell        = client.NewStatement("UPDATE listings SET status = 'sold', sales = sales + 1, price = $3 WHERE event_id = $1 AND listing_id = $2")
	debit       = client.NewStatement("UPDATE accounts SET balance = balance - $2, order_count = order_count + $3 WHERE account_id = $1")
	credit      = client.NewStatement("UPDATE accounts SET balance = balance + $2 WHERE account_id = $1")
	insertOrder = client.NewStatement("INSERT INTO orders (" + orderColumns + ") VALUES ($1, $2, $3, $4, $5, '" + noteOf(firstNewOrder) + "')")
)

// purchase is the client's own record of a checkout.
type purchase struct {
	buyer   int64
	items   int
	outcome atomic.Uint32
	// acknowledged is the ledger's clock when the commit became known, or 0.
	acknowledged atomic.Int64
	exported     atomic.Bool
}

// all has a bit for each of the purchase's orders.
func (p *purchase) all() uint8 { return 1<<p.items - 1 }

// ledger lists this process's checkouts.
type ledger struct {
	clock     atomic.Int64
	mu        sync.Mutex
	purchases []*purchase
}

func (l *ledger) add(p *purchase) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.purchases = append(l.purchases, p)
	return int64(len(l.purchases) - 1)
}

func (l *ledger) sofar() []*purchase {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.purchases
}

// orderSet holds, for each checkout's number, a bit for each of its orders.
type orderSet map[int64]uint8

// add returns false if the order was there already.
func (s orderSet) add(order int64) bool {
	checkout, bit := (order-firstNewOrder)>>itemBits, uint8(1)<<(order%(1<<itemBits))
	before := s[checkout]
	s[checkout] = before | bit
	return before&bit == 0
}

// drawSpan returns how many shards a checkout touches.
func drawSpan(random *rand.Rand) int {
	switch percent := random.IntN(100); {
	case percent < 40:
		return 2
	case percent < 70:
		return 3
	case percent < 85:
		return 4
	case percent < 95:
		return 5 + random.IntN(3)
	}
	return 8
}

func (s *sale) checkout(session *drive.Session, population int64) (drive.Transaction, error) {
	span := drawSpan(session.Rand)
	items := max(span-2, 1) // the event and the buyer account for two shards, and each seller for one
	event, err := s.market.draw(session.Rand, population, int32(items))
	if err != nil {
		return drive.Transaction{}, err
	}
	listings, shards := s.market.basket(session.Rand, event, items)
	p := &purchase{buyer: s.market.buyer(session.Rand, population, shards, span), items: items}
	steps := s.steps(event, listings, p.buyer, firstNewOrder+s.unique(s.ledger.add(p))<<itemBits)
	kind := kindInteractive + session.Rand.IntN(2)
	return drive.Transaction{
		Kind: kind, Statements: len(steps), Writes: true,
		Run: func(c *client.Conn) error {
			err := drive.Change(c, beginFor(session), steps, kind == kindPipelined)
			if client.Code(err) != checkViolation {
				return err
			}
			if !s.market.anyContested(event, listings) {
				return fmt.Errorf("event %d: one of listings %v was sold though nobody else asked for it", event, listings)
			}
			return drive.ErrDeclined
		},
		Done: func(outcome drive.Outcome) {
			p.outcome.Store(uint32(outcome))
			if outcome == drive.Committed {
				p.acknowledged.Store(s.ledger.clock.Add(1))
				s.market.markSold(event, listings)
			}
		},
	}, nil
}

// steps takes listings, then accounts, each in the order of their ids, as an
// application would to keep clear of deadlocks.
func (s *sale) steps(event int64, listings []int64, buyer, firstOrder int64) []drive.Step {
	steps := make([]drive.Step, 0, 3*len(listings)+1)
	var total int64
	for _, listing := range listings {
		total += priceOf(event, listing)
		steps = append(steps, drive.NewStep(sell, event, listing, priceOf(event, listing)))
	}
	steps = append(steps, drive.NewStep(debit, buyer, total, int64(len(listings))))
	for _, listing := range listings {
		steps = append(steps, drive.NewStep(credit, s.sellerOf(event, listing), priceOf(event, listing)))
	}
	slices.SortFunc(steps[len(listings):], func(a, b drive.Step) int { return cmp.Compare(a.Args[0], b.Args[0]) })
	for i, listing := range listings {
		steps = append(steps, drive.NewStep(insertOrder, buyer, firstOrder+int64(i), event, listing, priceOf(event, listing)))
	}
	return steps
}
