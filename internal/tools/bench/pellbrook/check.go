package pellbrook

import (
	"context"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// stragglers is how long process 0 leaves the others to finish. Citus needs
// that, since it has no snapshot of the whole database.
const stragglers = 3 * time.Second

type seat struct{ event, listing int64 }

// movement is how far an account has come from where it opened.
type movement struct{ balance, orders int64 }

// check tests the closing invariants. Each process answers for its own
// transactions, and process 0 also for the tables agreeing with each other.
func (s *sale) check(ctx context.Context) error {
	checks := []func(*client.Conn) error{s.checkOwnOrders,
		s.counter("holds", "hold_id", 0, &s.holds), s.counter("listings", "listing_id", listingsPerEvent, &s.listed)}
	if s.env.Process == 0 {
		checks = append(checks, s.checkBooks, s.checkHolds, s.sumBalances)
		if s.env.Processes > 1 {
			alarm.Sleep(ctx, stragglers)
		}
	}
	for _, check := range checks {
		if err := s.env.Retry(ctx, s.env.Process, check); err != nil {
			return fmt.Errorf("checking the invariants: %w", err)
		}
	}
	return nil
}

func (s *sale) checkOwnOrders(c *client.Conn) error {
	purchases, found := s.ledger.sofar(), orderSet{}
	_, err := c.Stream(fmt.Sprintf("SELECT order_id, account_id FROM orders WHERE order_id >= %d AND (order_id - %[1]d) / %d %% %d = %d",
		firstNewOrder, 1<<itemBits, s.env.Processes, s.env.Process), func(row client.Row) error {
		order := row.Int(0)
		n := (order - firstNewOrder) >> itemBits / int64(s.env.Processes)
		if n < 0 || n >= int64(len(purchases)) || purchases[n].buyer != row.Int(1) || !found.add(order) {
			s.env.Wrong("order %d of account %d was never placed, or is there twice", order, row.Int(1))
		}
		return nil
	})
	if err != nil {
		return err
	}
	for n, p := range purchases {
		checkout := s.unique(int64(n))
		switch present, outcome := found[checkout], drive.Outcome(p.outcome.Load()); {
		case outcome == drive.Aborted && present != 0:
			s.env.Wrong("checkout %d did not commit, yet account %d has its orders", checkout, p.buyer)
		case present != p.all() && (outcome == drive.Committed || present != 0):
			s.env.Wrong("checkout %d committed, yet account %d lacks its orders", checkout, p.buyer)
		case present == 0 && p.exported.Load():
			s.env.Wrong("an export showed checkout %d, which did not commit", checkout)
		}
	}
	return nil
}

// counter returns the check that a table holds as many of this process's new rows as were acknowledged.
func (s *sale) counter(table, id string, firstID int64, n *inserts) func(*client.Conn) error {
	return func(c *client.Conn) error {
		result, err := c.Query(fmt.Sprintf("SELECT count(*) FROM %s WHERE %s >= %d AND (%[2]s - %[3]d) %% %d = %d",
			table, id, firstID, s.env.Processes, s.env.Process))
		if got, want := result.Int(), n.committed.Load(); err == nil && (got < want || got > want+n.unknown.Load()) {
			s.env.Wrong("%s has %d new rows, and %d were acknowledged", table, got, want)
		}
		return err
	}
}

// checkBooks works out the sold listings and every balance from the orders, and compares.
func (s *sale) checkBooks(c *client.Conn) error {
	sold, moved := map[seat]bool{}, map[int64]movement{}
	if _, err := c.Do(beginReading); err != nil {
		return err
	}
	_, err := c.Stream(fmt.Sprintf("SELECT %s FROM orders WHERE order_id >= %d", orderColumns, firstNewOrder), func(row client.Row) error {
		buyer, bought, price := row.Int(0), seat{row.Int(2), row.Int(3)}, row.Int(4)
		if sold[bought] || !s.validOrder(row) {
			s.env.Wrong("listing %d of event %d was sold twice, or at a wrong price", bought.listing, bought.event)
		}
		seller := s.sellerOf(bought.event, bought.listing)
		sold[bought] = true
		moved[buyer] = movement{moved[buyer].balance - price, moved[buyer].orders + 1}
		moved[seller] = movement{moved[seller].balance + price, moved[seller].orders}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.compareListings(c, sold); err != nil {
		return err
	}
	if err := s.compareAccounts(c, moved); err != nil {
		return err
	}
	_, err = c.Do(client.Commit)
	return err
}

func (s *sale) compareListings(c *client.Conn, sold map[seat]bool) error {
	_, err := c.Stream("SELECT event_id, listing_id, status FROM listings WHERE status = 'sold' OR sales > 0", func(row client.Row) error {
		at := seat{row.Int(0), row.Int(1)}
		if !sold[at] || string(row.Text(2)) != "sold" {
			s.env.Wrong("listing %d of event %d is %s; it has an order: %t", at.listing, at.event, row.Text(2), sold[at])
		}
		delete(sold, at)
		return nil
	})
	if err != nil {
		return err
	}
	for at := range sold {
		s.env.Wrong("listing %d of event %d has an order and is not sold", at.listing, at.event)
	}
	return nil
}

func (s *sale) compareAccounts(c *client.Conn, moved map[int64]movement) error {
	_, err := c.Stream("SELECT account_id, balance, order_count FROM accounts WHERE "+changedAccounts, func(row client.Row) error {
		account := row.Int(0)
		if got := (movement{row.Int(1) - openingBalance, row.Int(2) - ordersPerAccount}); got != moved[account] {
			s.env.Wrong("account %d moved by %+v, and the orders make that %+v", account, got, moved[account])
		}
		delete(moved, account)
		return nil
	})
	if err != nil {
		return err
	}
	for account, want := range moved {
		s.env.Wrong("account %d did not move, and the orders make that %+v", account, want)
	}
	return nil
}

func (s *sale) checkHolds(c *client.Conn) error {
	held := map[seat]bool{}
	_, err := c.Stream("SELECT event_id, listing_id FROM holds", func(row client.Row) error {
		at := seat{row.Int(0), row.Int(1)}
		if held[at] {
			s.env.Wrong("listing %d of event %d was held twice", at.listing, at.event)
		}
		held[at] = true
		return nil
	})
	return err
}
