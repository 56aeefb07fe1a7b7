package pellbrook

import (
	"fmt"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// The kinds of transaction, in the order of kinds.
const (
	kindBrowse = iota
	kindAccount
	kindHistory
	kindHold
	kindList
	kindInteractive
	kindPipelined
)

var kinds = []drive.Kind{{Name: "browse"}, {Name: "account"}, {Name: "history"}, {Name: "hold"}, {Name: "list"},
	{Name: "checkout, interactive", MultiShard: true}, {Name: "checkout, pipelined", MultiShard: true}}

const (
	meanItems      = 0.7*1 + 0.15*2 + 0.1*4 + 0.05*6
	meanStatements = 0.45 + 0.2 + 0.1*2 + 0.1*3 + 0.05 + 0.1*(1+3*meanItems)
	page           = 10
	orderColumns   = "account_id, order_id, event_id, listing_id, price, note"
)

var (
	beginReading          = client.NewStatement("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	beginReadingCommitted = client.NewStatement("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")

	cheapest = client.NewStatement("SELECT listing_id, seller_id, section, price FROM listings " +
		"WHERE event_id = $1 AND status = 'open' ORDER BY price, listing_id LIMIT 10")
	oneAccount = client.NewStatement("SELECT balance, order_count, name FROM accounts WHERE account_id = $1")
	lastOrders = client.NewStatement("SELECT " + orderColumns + " FROM orders WHERE account_id = $1 ORDER BY order_id DESC LIMIT 10")

	pickListing = client.NewStatement("SELECT listing_id FROM listings " +
		"WHERE event_id = $1 AND status = 'open' ORDER BY price, listing_id LIMIT 1 FOR UPDATE SKIP LOCKED")
	markHeld   = client.NewStatement("UPDATE listings SET status = 'held' WHERE event_id = $1 AND listing_id = $2 AND status = 'open'")
	insertHold = client.NewStatement("INSERT INTO holds (event_id, hold_id, listing_id, account_id) VALUES ($1, $2, $3, $4)")

	insertListing = client.NewStatement("INSERT INTO listings (event_id, listing_id, seller_id, section, price, sales, status) " +
		"VALUES ($1, $2, $3, $4, $5, 0, 'open')")
	reprice = client.NewStatement("UPDATE listings SET price = $3 WHERE event_id = $1 AND listing_id = $2 AND status <> 'sold'")
)

// sale is one process's share of one run.
type sale struct {
	data
	env    *drive.Env
	market *market
	ledger ledger

	holds, listed inserts
}

// inserts counts the rows that one kind of transaction has put into a table.
type inserts struct{ begun, committed, unknown atomic.Int64 }

func (n *inserts) done(outcome drive.Outcome) {
	switch outcome {
	case drive.Committed:
		n.committed.Add(1)
	case drive.Unknown:
		n.unknown.Add(1)
	}
}

// unique turns this process's nth into a number that no other process has.
func (s *sale) unique(n int64) int64 { return n*int64(s.env.Processes) + int64(s.env.Process) }

func readsCommitted(session *drive.Session) bool { return session.Index/5%5 == 2 }

func beginFor(session *drive.Session) *client.Statement {
	if readsCommitted(session) {
		return client.BeginReadCommitted
	}
	return client.BeginSnapshot
}

func (s *sale) next(session *drive.Session) (drive.Transaction, error) {
	population := session.Rand.Int64N(s.populations)
	switch percent := session.Rand.IntN(100); {
	case percent < 45:
		return s.browse(session, population)
	case percent < 65:
		return s.account(s.market.anyAccount(session.Rand, population)), nil
	case percent < 75:
		return s.history(s.market.anyAccount(session.Rand, population), readsCommitted(session)), nil
	case percent < 85:
		return s.hold(session, population)
	case percent < 90:
		return s.list(session, population)
	}
	return s.checkout(session, population)
}

func (s *sale) browse(session *drive.Session, population int64) (drive.Transaction, error) {
	event, err := s.market.draw(session.Rand, population, 0)
	return drive.Transaction{Kind: kindBrowse, Statements: 1, Run: func(c *client.Conn) error {
		sold := s.market.knownSold(event)
		result, err := c.Do(cheapest, event)
		if err != nil {
			return err
		}
		if len(result.Rows) != page {
			return fmt.Errorf("event %d has %d cheapest listings", event, len(result.Rows))
		}
		var lastListing, lastPrice int64 = -1, lowestPrice
		for _, row := range result.Rows {
			listing, price := row.Int(0), row.Int(3)
			switch {
			case price < lastPrice || price == lastPrice && listing <= lastListing:
				return fmt.Errorf("event %d: listing %d is out of order", event, listing)
			case row.Int(1) != s.sellerOf(event, listing) || row.Int(2) != listing%sections:
				return fmt.Errorf("event %d: listing %d has another's seller or section", event, listing)
			case sold.has(listing):
				return fmt.Errorf("event %d: listing %d is open after its sale was acknowledged", event, listing)
			}
			lastListing, lastPrice = listing, price
		}
		return nil
	}}, err
}

// readAccount returns how many orders the account says it has.
func readAccount(c *client.Conn, account int64) (orders int64, err error) {
	result, err := c.Do(oneAccount, account)
	if err != nil {
		return 0, err
	}
	var name [32]byte
	if len(result.Rows) != 1 || result.Rows[0].Int(0) == client.NoInt || string(result.Rows[0].Text(2)) != string(appendName(name[:0], account)) {
		return 0, fmt.Errorf("account %d is missing, doubled or another's", account)
	}
	return result.Rows[0].Int(1), nil
}

func (s *sale) account(account int64) drive.Transaction {
	return drive.Transaction{Kind: kindAccount, Statements: 1, Run: func(c *client.Conn) error {
		_, err := readAccount(c, account)
		return err
	}}
}

func (s *sale) history(account int64, readCommitted bool) drive.Transaction {
	return drive.Transaction{Kind: kindHistory, Statements: 2, Run: func(c *client.Conn) error {
		begin := beginReading
		if readCommitted {
			begin = beginReadingCommitted
		}
		if _, err := c.Do(begin); err != nil {
			return err
		}
		orders, err := readAccount(c, account)
		if err != nil {
			return err
		}
		result, err := c.Do(lastOrders, account)
		if err != nil {
			return err
		}
		if got, want := int64(len(result.Rows)), min(orders, page); got < want || got > want && !readCommitted {
			return fmt.Errorf("account %d counts %d orders and shows %d", account, orders, got)
		}
		for i, row := range result.Rows {
			if row.Int(0) != account || !s.validOrder(row) || i > 0 && row.Int(1) >= result.Rows[i-1].Int(1) {
				return fmt.Errorf("account %d: order %d is wrong or out of order", account, row.Int(1))
			}
		}
		_, err = c.Do(client.Commit)
		return err
	}}
}

// validOrder checks a row of orderColumns against itself and the loaded data.
func (d data) validOrder(row client.Row) bool {
	order, event, listing := row.Int(1), row.Int(2), row.Int(3)
	if order < firstNewOrder {
		wantEvent, wantListing := d.loadedOrder(order)
		if order < 0 || row.Int(0) != order/ordersPerAccount || event != wantEvent || listing != wantListing {
			return false
		}
	}
	return row.Int(4) == priceOf(event, listing) && string(row.Text(5)) == noteOf(order)
}

func (s *sale) hold(session *drive.Session, population int64) (drive.Transaction, error) {
	event, err := s.market.draw(session.Rand, population, 1)
	hold, account := s.unique(s.holds.begun.Add(1)), s.market.anyAccount(session.Rand, population)
	return drive.Transaction{Kind: kindHold, Statements: 3, Writes: true, Done: s.holds.done, Run: func(c *client.Conn) error {
		if _, err := c.Do(beginFor(session)); err != nil {
			return err
		}
		result, err := c.Do(pickListing, event)
		if err != nil {
			return err
		}
		listing := result.Int()
		if listing == client.NoInt {
			return fmt.Errorf("event %d has no listing to hold", event)
		}
		if err := drive.NewStep(markHeld, event, listing).Run(c); err != nil {
			return err
		}
		if err := drive.NewStep(insertHold, event, hold, listing, account).Run(c); err != nil {
			return err
		}
		_, err = c.Do(client.Commit)
		return err
	}}, err
}

func (s *sale) list(session *drive.Session, population int64) (drive.Transaction, error) {
	event, err := s.market.draw(session.Rand, population, 0)
	price := lowestPrice + session.Rand.Int64N(priceRange)
	t := drive.Transaction{Kind: kindList, Statements: 1, Writes: true}
	if session.Rand.IntN(2) == 0 {
		listing := listingsPerEvent + s.unique(s.listed.begun.Add(1))
		t.Done = s.listed.done
		t.Run = func(c *client.Conn) error {
			return drive.NewStep(insertListing, event, listing, s.sellerOf(event, listing), listing%sections, price).Run(c)
		}
		return t, err
	}
	listing := s.market.unsold(session.Rand, event)
	t.Run = func(c *client.Conn) error {
		result, err := c.Do(reprice, event, listing, price)
		if err == nil && result.Count > 1 { // none, if it has just been sold
			return fmt.Errorf("%d listings repriced at once", result.Count)
		}
		return err
	}
	return t, err
}
