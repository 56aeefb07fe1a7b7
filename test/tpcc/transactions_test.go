package tpcc_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
)

var errUnknownItem = errors.New("no such item")

// terminal is one user at a warehouse. It draws its input again for each attempt.
type terminal struct {
	*rand.Rand
	w int
}

func (u terminal) upTo(n int) int { return 1 + u.IntN(n) }

// someWarehouse is the terminal's own, but for one time in so many.
func (u terminal) someWarehouse(oneIn int) int {
	if u.IntN(oneIn) == 0 {
		return u.upTo(warehouses)
	}
	return u.w
}

func (u terminal) newOrder(ctx context.Context, tx pgx.Tx) error {
	d, c := u.upTo(districts), u.upTo(customers)
	var o int
	var rate float64
	if err := tx.QueryRow(ctx, "SELECT (1 + tax) * (1 - discount) FROM warehouse JOIN customer USING (w) WHERE w = $1 AND d = $2 AND c = $3", u.w, d, c).Scan(&rate); err != nil {
		return err
	}
	if err := tx.QueryRow(ctx, "UPDATE district SET next_order = next_order + 1 WHERE w = $1 AND d = $2 RETURNING next_order - 1", u.w, d).Scan(&o); err != nil {
		return err
	}
	wanted := u.Perm(items)[:4+u.upTo(11)]
	if slices.Sort(wanted); u.IntN(20) == 0 {
		wanted[len(wanted)-1] = items
	}
	batch := &pgx.Batch{}
	batch.Queue("INSERT INTO orders VALUES ($1, $2, $3, $4, NULL, $5)", u.w, d, o, c, len(wanted))
	batch.Queue("INSERT INTO new_order VALUES ($1, $2, $3)", u.w, d, o)
	if err := tx.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	for line, index := range wanted {
		if err := u.orderLine(ctx, tx, d, o, line+1, index+1); err != nil {
			return err
		}
	}
	return nil
}

func (u terminal) orderLine(ctx context.Context, tx pgx.Tx, d, o, line, item int) error {
	var price float64
	if err := tx.QueryRow(ctx, "SELECT price FROM item WHERE i = $1", item).Scan(&price); errors.Is(err, pgx.ErrNoRows) {
		return errUnknownItem
	} else if err != nil {
		return err
	}
	supplier, quantity := u.someWarehouse(10), u.upTo(10)
	var left int
	if err := tx.QueryRow(ctx, "SELECT quantity FROM stock WHERE w = $1 AND i = $2 FOR UPDATE", supplier, item).Scan(&left); err != nil {
		return err
	}
	if left -= quantity; left < 10 {
		left += 91
	}
	batch := &pgx.Batch{}
	batch.Queue("UPDATE stock SET quantity = $3, sold = sold + $4, remote_orders = remote_orders + (w <> $5)::int WHERE w = $1 AND i = $2",
		supplier, item, left, quantity, u.w)
	batch.Queue("INSERT INTO order_line VALUES ($1, $2, $3, $4, $5, $6, $7, $8, NULL)", u.w, d, o, line, item, supplier, quantity, price*float64(quantity))
	return tx.SendBatch(ctx, batch).Close()
}

// findCustomer picks by number, or takes the middle one of those with a surname.
func (u terminal) findCustomer(ctx context.Context, tx pgx.Tx, w, d int) (int, error) {
	if u.IntN(5) < 2 {
		return u.upTo(customers), nil
	}
	rows, _ := tx.Query(ctx, "SELECT c FROM customer WHERE w = $1 AND d = $2 AND surname = $3 ORDER BY c", w, d, fmt.Sprint("name ", u.IntN(surnames)))
	found, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil || len(found) == 0 {
		return 0, cmp.Or(err, pgx.ErrNoRows)
	}
	return found[len(found)/2], nil
}

func (u terminal) payment(ctx context.Context, tx pgx.Tx) error {
	d, customerW, customerD, amount := u.upTo(districts), u.someWarehouse(3), u.upTo(districts), float64(u.upTo(20000))/4
	if _, err := tx.Exec(ctx, "UPDATE warehouse SET takings = takings + $2 WHERE w = $1", u.w, amount); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, "UPDATE district SET takings = takings + $3 WHERE w = $1 AND d = $2", u.w, d, amount); err != nil {
		return err
	}
	c, err := u.findCustomer(ctx, tx, customerW, customerD)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	batch.Queue("UPDATE customer SET balance = balance - $4, paid = paid + $4, payments = payments + 1 WHERE w = $1 AND d = $2 AND c = $3",
		customerW, customerD, c, amount)
	batch.Queue("INSERT INTO history VALUES ($1, $2, $3, $4, $5, $6, now())", u.w, d, customerW, customerD, c, amount)
	return tx.SendBatch(ctx, batch).Close()
}

func (u terminal) orderStatus(ctx context.Context, tx pgx.Tx) error {
	d := u.upTo(districts)
	c, err := u.findCustomer(ctx, tx, u.w, d)
	if err != nil {
		return err
	}
	var o, lines int
	if err := tx.QueryRow(ctx, "SELECT o, lines FROM orders WHERE w = $1 AND d = $2 AND c = $3 ORDER BY o DESC LIMIT 1", u.w, d, c).Scan(&o, &lines); err != nil {
		return err
	}
	tag, err := tx.Exec(ctx, "SELECT i, supply_w, quantity, amount, delivered_at FROM order_line WHERE w = $1 AND d = $2 AND o = $3", u.w, d, o)
	if err == nil && tag.RowsAffected() != int64(lines) {
		return fmt.Errorf("an order of %d lines shows %d", lines, tag.RowsAffected())
	}
	return err
}

func (u terminal) delivery(ctx context.Context, tx pgx.Tx) error {
	for d := 1; d <= districts; d++ {
		var o, c int
		err := tx.QueryRow(ctx, "DELETE FROM new_order WHERE w = $1 AND d = $2 AND o = (SELECT min(o) FROM new_order WHERE w = $1 AND d = $2) RETURNING o", u.w, d).Scan(&o)
		if errors.Is(err, pgx.ErrNoRows) {
			continue
		} else if err != nil {
			return err
		}
		if err := tx.QueryRow(ctx, "UPDATE orders SET carrier = $4 WHERE w = $1 AND d = $2 AND o = $3 RETURNING c", u.w, d, o, u.upTo(10)).Scan(&c); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue("UPDATE order_line SET delivered_at = now() WHERE w = $1 AND d = $2 AND o = $3", u.w, d, o)
		batch.Queue(`UPDATE customer SET deliveries = deliveries + 1,
			balance = balance + (SELECT sum(amount) FROM order_line WHERE w = $1 AND d = $2 AND o = $3) WHERE w = $1 AND d = $2 AND c = $4`, u.w, d, o, c)
		if err := tx.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
	}
	return nil
}

func (u terminal) stockLevel(ctx context.Context, tx pgx.Tx) error {
	d := u.upTo(districts)
	var next, low int
	if err := tx.QueryRow(ctx, "SELECT next_order FROM district WHERE w = $1 AND d = $2", u.w, d).Scan(&next); err != nil {
		return err
	}
	return tx.QueryRow(ctx, `SELECT count(DISTINCT s.i) FROM order_line l, stock s
		WHERE l.w = $1 AND l.d = $2 AND l.o >= $3 - 20 AND l.o < $3 AND s.w = $1 AND s.i = l.i AND s.quantity < $4`, u.w, d, next, 9+u.upTo(11)).Scan(&low)
}
