// Package tpcc_test runs five transactions modelled on TPC-C's, and checks that
// benchmark's consistency conditions during the run and after it. It measures nothing.
package tpcc_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Each condition selects the rows that break it. The last three span shards.
var conditions = map[string]string{
	"a warehouse's takings are its districts'": `SELECT w FROM warehouse h WHERE takings <> (SELECT sum(takings) FROM district d WHERE d.w = h.w)`,
	"a district's takings are its payments": `SELECT w FROM district d
		WHERE takings <> (SELECT sum(amount) FROM history h WHERE h.w = d.w AND h.d = d.d)`,
	"order numbers run from 1 to the district's last": `SELECT w FROM district JOIN orders USING (w, d)
		GROUP BY w, d, next_order HAVING max(o) <> next_order - 1 OR count(*) <> next_order - 1`,
	"the undelivered orders are the latest, with no gap": `SELECT w FROM district JOIN new_order USING (w, d)
		GROUP BY w, d, next_order HAVING max(o) <> next_order - 1 OR count(*) <> max(o) - min(o) + 1`,
	"an order has a carrier unless it is undelivered": `SELECT r.w FROM orders r LEFT JOIN new_order n ON n.w = r.w AND n.d = r.d AND n.o = r.o
		WHERE (r.carrier IS NULL) <> (n.o IS NOT NULL)`,
	"an order has all its lines, delivered with it": `SELECT w FROM orders LEFT JOIN order_line USING (w, d, o)
		GROUP BY w, d, o, lines, carrier HAVING count(line) <> lines OR count(delivered_at) <> CASE WHEN carrier IS NULL THEN 0 ELSE lines END`,
	"a customer owes what was delivered, less what was paid": `SELECT w FROM customer k WHERE balance + paid <>
		(SELECT coalesce(sum(amount), 0) FROM orders r JOIN order_line USING (w, d, o) WHERE r.w = k.w AND r.d = k.d AND r.c = k.c AND carrier IS NOT NULL)`,
	"all takings were paid by customers": `SELECT 1 WHERE (SELECT sum(takings) FROM warehouse) <> (SELECT sum(paid) FROM customer)`,
	"a customer's payments are in the history, wherever they were made": `SELECT k.w FROM customer k
		JOIN history h ON h.customer_w = k.w AND h.customer_d = k.d AND h.c = k.c
		GROUP BY k.w, k.d, k.c, k.paid, k.payments HAVING sum(h.amount) <> k.paid OR count(*) <> k.payments`,
	"what was ordered has left the stock": `SELECT 1 WHERE (SELECT sum(sold) FROM stock) <> (SELECT sum(quantity) FROM order_line)
		OR (SELECT sum(remote_orders) FROM stock) <> (SELECT count(*) FROM order_line WHERE supply_w <> w)`,
}

func checkConditions(t *testing.T, conn *pgx.Conn) {
	for name, sql := range conditions {
		if tag, err := conn.Exec(t.Context(), sql); err != nil || tag.RowsAffected() != 0 {
			t.Errorf("%s: %d rows say otherwise, %v", name, tag.RowsAffected(), err)
		}
	}
}

// mix has each transaction about as often as the benchmark does. The first is New-Order.
var mix = []struct {
	percent int
	run     func(terminal, context.Context, pgx.Tx) error
}{{44, terminal.newOrder}, {44, terminal.payment}, {4, terminal.orderStatus}, {4, terminal.delivery}, {4, terminal.stockLevel}}

// work commits or rightly rolls back 100 transactions, and returns how many orders it placed.
func (u terminal) work(t *testing.T, conn *pgx.Conn, level pgx.TxIsoLevel) (orders int64) {
	var deck []int
	for kind := range mix {
		deck = append(deck, slices.Repeat([]int{kind}, mix[kind].percent)...)
	}
	u.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for len(deck) > 0 {
		err := pgx.BeginTxFunc(t.Context(), conn, pgx.TxOptions{IsoLevel: level}, func(tx pgx.Tx) error { return mix[deck[0]].run(u, t.Context(), tx) })
		switch {
		case client.Code(err) == sqlerr.CodeRestart || client.Code(err) == sqlerr.CodeOverloaded:
			continue
		case err != nil && !errors.Is(err, errUnknownItem):
			t.Errorf("transaction %d at %s: %v", deck[0], level, err)
			return orders
		case err == nil && deck[0] == 0:
			orders++
		}
		deck = deck[1:]
	}
	return orders
}

func TestConsistencyConditionsHold(t *testing.T) {
	const terminals = 8
	cluster := testcluster.Start(t, testcluster.Options{})
	auditor := cluster.Connect(t, 0)
	load(t, auditor)
	checkConditions(t, auditor)

	var working sync.WaitGroup
	var placed, finished atomic.Int64
	for i := range terminals {
		conn, level := cluster.Connect(t, i%2), pgx.RepeatableRead
		if i >= terminals-3 {
			level = pgx.ReadCommitted
		}
		working.Go(func() {
			defer finished.Add(1)
			placed.Add(terminal{rand.New(rand.NewPCG(1, uint64(i))), i%warehouses + 1}.work(t, conn, level))
		})
	}
	for finished.Load() < terminals && !t.Failed() {
		checkConditions(t, auditor)
		time.Sleep(50 * time.Millisecond)
	}
	working.Wait()
	checkConditions(t, auditor)

	var orders int64
	if err := auditor.QueryRow(t.Context(), "SELECT count(*) FROM orders").Scan(&orders); err != nil || orders != warehouses*districts*customers+placed.Load() {
		t.Errorf("there are %d orders after %d were placed, %v", orders, placed.Load(), err)
	}
}
