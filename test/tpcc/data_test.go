package tpcc_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// The data is far smaller than the benchmark's, so that transactions collide often.
const (
	warehouses = 4
	districts  = 3  // in a warehouse
	customers  = 20 // in a district, each with one order at first
	delivered  = 14 // of those orders
	items      = 60
	surnames   = 7
)

const schema = `
CREATE TABLE item (i int PRIMARY KEY, price numeric(5,2) NOT NULL);
CREATE TABLE warehouse (w int PRIMARY KEY, tax numeric(4,4) NOT NULL, takings numeric(12,2) NOT NULL);
CREATE TABLE district (w int, d int, tax numeric(4,4) NOT NULL, takings numeric(12,2) NOT NULL, next_order int NOT NULL, PRIMARY KEY (w, d));
CREATE TABLE customer (w int, d int, c int, surname text NOT NULL, discount numeric(4,4) NOT NULL, balance numeric(12,2) NOT NULL,
	paid numeric(12,2) NOT NULL, payments int NOT NULL, deliveries int NOT NULL, PRIMARY KEY (w, d, c));
CREATE TABLE history (w int NOT NULL, d int NOT NULL, customer_w int NOT NULL, customer_d int NOT NULL, c int NOT NULL,
	amount numeric(6,2) NOT NULL, at timestamptz NOT NULL);
CREATE TABLE orders (w int, d int, o int, c int NOT NULL, carrier int, lines int NOT NULL, PRIMARY KEY (w, d, o));
CREATE TABLE new_order (w int, d int, o int, PRIMARY KEY (w, d, o));
CREATE TABLE order_line (w int, d int, o int, line int, i int NOT NULL, supply_w int NOT NULL, quantity int NOT NULL,
	amount numeric(6,2) NOT NULL, delivered_at timestamptz, PRIMARY KEY (w, d, o, line));
CREATE TABLE stock (w int, i int, quantity int NOT NULL, sold int NOT NULL, remote_orders int NOT NULL, PRIMARY KEY (w, i))`

var constraints = []string{
	"ALTER TABLE district ADD FOREIGN KEY (w) REFERENCES warehouse",
	"ALTER TABLE customer ADD FOREIGN KEY (w, d) REFERENCES district",
	"ALTER TABLE orders ADD FOREIGN KEY (w, d, c) REFERENCES customer",
	"ALTER TABLE new_order ADD FOREIGN KEY (w, d, o) REFERENCES orders",
	"ALTER TABLE order_line ADD FOREIGN KEY (w, d, o) REFERENCES orders",
	"ALTER TABLE stock ADD FOREIGN KEY (i) REFERENCES item",
	"CREATE INDEX ON customer (w, d, surname)",
}

var sharded = []string{"warehouse", "district", "customer", "history", "orders", "new_order", "order_line", "stock"}

func load(t *testing.T, conn *pgx.Conn) {
	exec := func(sql string) {
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
	}
	exec(schema)
	exec("SELECT create_reference_table('item')")
	for _, table := range sharded {
		exec("SELECT create_distributed_table('" + table + "', 'w')")
	}
	rows := initialRows()
	for _, table := range append([]string{"item"}, sharded...) {
		if _, err := conn.PgConn().CopyFrom(t.Context(), rows[table], "COPY "+table+" FROM STDIN (FORMAT csv)"); err != nil {
			t.Fatalf("loading %s: %v", table, err)
		}
	}
	for _, sql := range constraints {
		exec(sql)
	}
}

func initialRows() map[string]*bytes.Buffer {
	rows := map[string]*bytes.Buffer{}
	add := func(table, format string, values ...any) {
		if rows[table] == nil {
			rows[table] = &bytes.Buffer{}
		}
		fmt.Fprintf(rows[table], format+"\n", values...)
	}
	now := time.Now().Format(time.RFC3339)
	for i := 1; i <= items; i++ {
		add("item", "%d,%d.25", i, i)
	}
	for w := 1; w <= warehouses; w++ {
		add("warehouse", "%d,0.05,%d", w, 10*districts*customers)
		for i := 1; i <= items; i++ {
			add("stock", "%d,%d,%d,0,0", w, i, 10+i)
		}
		for d := 1; d <= districts; d++ {
			add("district", "%d,%d,0.02,%d,%d", w, d, 10*customers, customers+1)
			for c := 1; c <= customers; c++ {
				add("customer", "%d,%d,%d,name %d,0.1,-10,10,1,0", w, d, c, c%surnames)
				add("history", "%d,%d,%[1]d,%[2]d,%d,10,%s", w, d, c, now)
				if c <= delivered {
					add("orders", "%d,%d,%d,%[3]d,1,1", w, d, c)
					add("order_line", "%d,%d,%d,1,%[3]d,%[1]d,0,0,%[4]s", w, d, c, now)
				} else {
					add("orders", "%d,%d,%d,%[3]d,,1", w, d, c)
					add("order_line", "%d,%d,%d,1,%[3]d,%[1]d,0,12.5,", w, d, c)
					add("new_order", "%d,%d,%d", w, d, c)
				}
			}
		}
	}
	return rows
}
