package pellbrook

import (
	"context"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	paceEvery = 1000 // rows
	// paceMargin keeps a paced export above the rate that it must reach.
	paceMargin = 1.05
)

// exporter reads the orders of a quarter of one population's accounts, again and again.
type exporter struct {
	*sale
	number   int
	form     client.ExportForm
	from, to int64 // accounts
	rate     float64

	began time.Time
	rows  int64 // in all rounds
}

// round is one export's progress.
type round struct {
	loaded                 drive.Bitmap
	loadedRows             int64
	recent                 orderSet
	lastAccount, lastOrder int64
}

func (s *sale) newExporter(number int, population int64, rate float64) *exporter {
	quarter := int64(number % 4)
	first := population * s.accounts
	return &exporter{sale: s, number: number, form: client.ExportForms[quarter], rate: rate,
		from: first + s.accounts*quarter/4, to: first + s.accounts*(quarter+1)/4}
}

func (e *exporter) loop(ctx context.Context) {
	e.began = time.Now()
	e.env.Repeat(ctx, "export", e.number, e.export)
	rate := float64(e.rows) / time.Since(e.began).Seconds()
	e.env.Count("export_rows", e.rows)
	if rate < e.rate {
		e.env.Miss("the %s export read %.0f rows/s, not %.0f", e.form, rate, e.rate)
	}
}

func (e *exporter) export(c *client.Conn) error {
	loadedRows := (e.to - e.from) * ordersPerAccount
	r := round{loaded: drive.NewBitmap(loadedRows), recent: orderSet{}, lastOrder: -1}
	clock, began := e.ledger.clock.Load(), time.Now()
	query := fmt.Sprintf("SELECT %s FROM orders WHERE account_id >= %d AND account_id < %d", orderColumns, e.from, e.to)
	err := c.Export(e.form, query, "account_id, order_id", func(row client.Row) error {
		if r.lastOrder < 0 {
			e.env.Observe("export_first_row_ms", time.Since(began).Seconds()*1000)
		}
		if e.rows++; e.rate > 0 && e.rows%paceEvery == 0 {
			due := time.Duration(float64(e.rows) / (e.rate * paceMargin) * float64(time.Second))
			time.Sleep(min(due-time.Since(e.began), time.Second))
		}
		return e.take(&r, row)
	})
	if err != nil {
		return err
	}
	if r.loadedRows != loadedRows {
		return fmt.Errorf("the %s export ended well with %d of %d loaded orders", e.form, r.loadedRows, loadedRows)
	}
	for n, p := range e.ledger.sofar() {
		if p.buyer < e.from || p.buyer >= e.to {
			continue
		}
		seen, acknowledged := r.recent[e.unique(int64(n))], p.acknowledged.Load()
		if due := seen != 0 || acknowledged != 0 && acknowledged <= clock; due && seen != p.all() {
			return fmt.Errorf("the %s export lacks orders of checkout %d by account %d", e.form, e.unique(int64(n)), p.buyer)
		}
		if seen != 0 {
			p.exported.Store(true)
		}
	}
	e.env.Count("exports", 1)
	return nil
}

func (e *exporter) take(r *round, row client.Row) error {
	account, order := row.Int(0), row.Int(1)
	if account < e.from || account >= e.to || !e.validOrder(row) {
		return fmt.Errorf("the %s export has a wrong row for account %d, order %d", e.form, account, order)
	}
	if e.form == client.Ordered && (account < r.lastAccount || account == r.lastAccount && order < r.lastOrder) {
		return fmt.Errorf("the ordered export has order %d out of order", order)
	}
	r.lastAccount, r.lastOrder = account, order
	var first bool
	if order >= firstNewOrder {
		first = r.recent.add(order)
	} else {
		first = r.loaded.Add(order - e.from*ordersPerAccount)
		r.loadedRows++
	}
	if !first {
		return fmt.Errorf("the %s export has order %d twice", e.form, order)
	}
	return nil
}

// audit sums all balances at the start of the measured time, and then at intervals.
func (s *sale) audit(ctx context.Context, every time.Duration) {
	next := s.env.Start
	s.env.Repeat(ctx, "audit", len(client.ExportForms), func(c *client.Conn) error {
		if !alarm.Sleep(ctx, time.Until(next)) {
			return nil
		}
		began := time.Now()
		if err := s.sumBalances(c); err != nil {
			return err
		}
		s.env.Count("audits", 1)
		s.env.Observe("audit_ms", time.Since(began).Seconds()*1000)
		next = next.Add(every)
		return nil
	})
}

func (s *sale) sumBalances(c *client.Conn) error {
	result, err := c.Query("SELECT sum(balance) FROM accounts")
	if want := s.accounts * s.populations * openingBalance; err == nil && result.Int() != want {
		s.env.Torn("an audit summed the balances to %d, not %d", result.Int(), want)
	}
	return err
}
