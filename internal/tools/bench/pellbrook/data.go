package pellbrook

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
)

// The data at full size.
const (
	fullVenues       = 1_000
	fullEvents       = 100_000
	fullAccounts     = 20_000_000
	listingsPerEvent = 1_000
	ordersPerAccount = 4

	shardsPerPopulation = 64
	openingBalance      = 1_000_000
	lowestPrice         = 2_000
	priceRange          = 18_000
	sections            = 40

	// firstNewOrder lies above the id of every loaded order.
	firstNewOrder = 1 << 40
	noteLength    = 64
)

var notes = strings.Repeat("row and seat as printed - entry by the north gate - no resale at door ", 2)

// data describes the loaded rows. Each value follows from its key, so any answer can be checked.
type data struct {
	// The counts are for one population. Population p's ids start at p times the count.
	venues, events, accounts int64
	populations              int64
	sellers                  drive.Zipf
}

func newData(scale float64, shards int) data {
	scaled := func(full float64) int64 { return max(int64(full*scale+0.5), 1) }
	d := data{venues: scaled(fullVenues), events: scaled(fullEvents), accounts: scaled(fullAccounts)}
	d.populations = int64(shards+shardsPerPopulation-1) / shardsPerPopulation
	d.sellers = drive.NewZipf(d.accounts, 0.7)
	return d
}

func (d data) sellerOf(event, listing int64) int64 {
	const stride = 1_000_003 // a prime, which keeps busy sellers off each other's pages
	rank := d.sellers.Rank(drive.Fraction(drive.Mix(event, listing)))
	return event/d.events*d.accounts + rank*stride%d.accounts
}

// priceOf is a listing's first price, and what a checkout pays for it.
func priceOf(event, listing int64) int64 { return lowestPrice + drive.Mix(listing, ^event)%priceRange }

func noteOf(order int64) string {
	if order >= firstNewOrder {
		order = 0
	}
	return notes[order%noteLength:][:noteLength]
}

func appendName(b []byte, account int64) []byte {
	return strconv.AppendInt(append(b, "customer "...), drive.Mix(account, 0), 36)
}

// loadedOrder returns the event and listing of an order from before the sale.
func (d data) loadedOrder(order int64) (event, listing int64) {
	mixed := drive.Mix(order, 1)
	return mixed % d.events, mixed >> 32 % listingsPerEvent
}

func (d data) dataset() *drive.Dataset {
	events, accounts := d.events*d.populations, d.accounts*d.populations
	return &drive.Dataset{
		Name: "pellbrook",
		Tables: []drive.Table{{
			Name: "venues", Rows: d.venues,
			Columns:   "venue_id bigint PRIMARY KEY, capacity int NOT NULL, name text NOT NULL",
			AppendRow: func(b []byte, i int64) []byte { return fmt.Appendf(b, "%d\t%d\tvenue %d", i, listingsPerEvent, i) },
		}, {
			Name: "events", Key: "event_id", Rows: events,
			Columns:   "event_id bigint PRIMARY KEY, venue_id bigint NOT NULL, name text NOT NULL",
			AppendRow: func(b []byte, i int64) []byte { return fmt.Appendf(b, "%d\t%d\tevent %d", i, i%d.venues, i) },
		}, {
			Name: "listings", Key: "event_id", Rows: events * listingsPerEvent,
			Columns: "event_id bigint, listing_id bigint, seller_id bigint NOT NULL, section int NOT NULL, price int NOT NULL, " +
				"sales int NOT NULL CHECK (sales <= 1), status text NOT NULL, PRIMARY KEY (event_id, listing_id)",
			AppendRow: func(b []byte, i int64) []byte {
				event, listing := i/listingsPerEvent, i%listingsPerEvent
				b = drive.AppendInts(b, event, listing, d.sellerOf(event, listing), listing%sections, priceOf(event, listing), 0)
				return append(b, "\topen"...)
			},
		}, {
			Name: "holds", Key: "event_id",
			Columns: "event_id bigint, hold_id bigint, listing_id bigint NOT NULL, account_id bigint NOT NULL, PRIMARY KEY (event_id, hold_id)",
		}, {
			Name: "accounts", Key: "account_id", Rows: accounts,
			Columns: "account_id bigint PRIMARY KEY, balance bigint NOT NULL, order_count int NOT NULL, name text NOT NULL",
			AppendRow: func(b []byte, i int64) []byte {
				return appendName(append(drive.AppendInts(b, i, openingBalance, ordersPerAccount), '\t'), i)
			},
		}, {
			Name: "orders", Key: "account_id", Rows: accounts * ordersPerAccount,
			Columns: "account_id bigint, order_id bigint, event_id bigint NOT NULL, listing_id bigint NOT NULL, price int NOT NULL, " +
				"note text NOT NULL, PRIMARY KEY (account_id, order_id)",
			AppendRow: func(b []byte, i int64) []byte {
				event, listing := d.loadedOrder(i)
				b = drive.AppendInts(b, i/ordersPerAccount, i, event, listing, priceOf(event, listing))
				return append(append(b, '\t'), noteOf(i)...)
			},
		}},
		Indexes: []string{"CREATE INDEX listings_open ON listings (event_id, price, listing_id) WHERE status = 'open'"},
		Reset: []string{
			"TRUNCATE holds",
			fmt.Sprintf("DELETE FROM listings WHERE listing_id >= %d", listingsPerEvent),
			"UPDATE listings SET status = 'open', sales = 0 WHERE status <> 'open' OR sales > 0",
			fmt.Sprintf("DELETE FROM orders WHERE order_id >= %d", firstNewOrder),
			fmt.Sprintf("UPDATE accounts SET balance = %d, order_count = %d WHERE %s", openingBalance, ordersPerAccount, changedAccounts),
		},
	}
}

var changedAccounts = fmt.Sprintf("balance <> %d OR order_count <> %d", openingBalance, ordersPerAccount)
