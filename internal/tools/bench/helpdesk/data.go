package helpdesk

import (
	"fmt"
	"strconv"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
)

const (
	plans              = 5
	ticketsPerCustomer = 20
	loadedComments     = 3
	priorities         = 4
	// Each agent starts with so many tickets.
	ticketsPerAgent = 20

	loadedAt = "2026-01-01 00:00:00+00"
	body     = "Thank you for writing. We have looked into it, and will let you know as soon as there is news."
)

// data computes the rows that are loaded.
type data struct{ customers int64 }

// ticketID names a ticket within its customer.
type ticketID struct{ customer, number int64 }

func (t ticketID) index() int64 { return t.customer*ticketsPerCustomer + t.number }

func ticketAt(index int64) ticketID {
	return ticketID{index / ticketsPerCustomer, index % ticketsPerCustomer}
}

func (d data) tickets() int64 { return d.customers * ticketsPerCustomer }
func (d data) agents() int64  { return d.tickets() / ticketsPerAgent }

// appendName appends the text by which a row is known to be the one that was asked for.
func appendName(b []byte, noun string, id int64) []byte {
	return strconv.AppendInt(append(append(b, noun...), ' '), id, 10)
}

func isName(text []byte, noun string, id int64) bool {
	var name [32]byte
	return string(text) == string(appendName(name[:0], noun, id))
}

func appendNamed(b []byte, noun string, id int64, columns ...int64) []byte {
	return appendName(append(drive.AppendInts(b, columns...), '\t'), noun, id)
}

func (d data) dataset() *drive.Dataset {
	return &drive.Dataset{
		Name: "helpdesk",
		Tables: []drive.Table{{
			Name: "desk_plans", Rows: plans,
			Columns:   "plan_id bigint PRIMARY KEY, name text NOT NULL",
			AppendRow: func(b []byte, id int64) []byte { return appendNamed(b, "plan", id, id) },
		}, {
			Name: "desk_customers", Key: "customer_id", Rows: d.customers,
			Columns:   "customer_id bigint PRIMARY KEY, plan_id bigint NOT NULL, name text NOT NULL",
			AppendRow: func(b []byte, id int64) []byte { return appendNamed(b, "customer", id, id, id%plans) },
		}, {
			Name: "desk_agents", Key: "agent_id", Rows: d.agents(),
			Columns:   "agent_id bigint PRIMARY KEY, assigned bigint NOT NULL, name text NOT NULL",
			AppendRow: func(b []byte, id int64) []byte { return appendNamed(b, "agent", id, id, ticketsPerAgent) },
		}, {
			Name: "desk_tickets", Key: "customer_id", Rows: d.tickets(), AppendRow: d.appendTicket,
			Columns: "customer_id bigint, number bigint, agent_id bigint NOT NULL, priority int NOT NULL, comments bigint NOT NULL, " +
				"version bigint NOT NULL, subject text NOT NULL, updated_at timestamptz NOT NULL, PRIMARY KEY (customer_id, number)",
		}, {
			Name: "desk_comments", Key: "customer_id", Rows: d.tickets() * loadedComments, AppendRow: d.appendComment,
			Columns: "customer_id bigint, comment_id bigserial, number bigint NOT NULL, position bigint NOT NULL, body text NOT NULL, " +
				"created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (customer_id, comment_id)",
		}},
		Indexes: []string{"CREATE INDEX ON desk_comments (customer_id, number, comment_id)"},
		Reset: []string{
			"DELETE FROM desk_comments WHERE comment_id > 0",
			fmt.Sprintf("UPDATE desk_agents SET assigned = %d WHERE assigned <> %[1]d", ticketsPerAgent),
			fmt.Sprintf("UPDATE desk_tickets SET agent_id = (customer_id * %d + number) %% %d, priority = number %% %d, comments = %d, version = 0 WHERE version <> 0",
				ticketsPerCustomer, d.agents(), priorities, loadedComments),
		},
	}
}

func (d data) appendTicket(b []byte, i int64) []byte {
	t := ticketAt(i)
	b = appendNamed(b, "ticket", i, t.customer, t.number, i%d.agents(), t.number%priorities, loadedComments, 0)
	return append(b, "\t"+loadedAt...)
}

// appendComment gives loaded comments negative ids, which leaves the sequence's values to new ones.
func (d data) appendComment(b []byte, i int64) []byte {
	t := ticketAt(i / loadedComments)
	b = drive.AppendInts(b, t.customer, i-d.tickets()*loadedComments, t.number, i%loadedComments+1)
	return append(b, "\t"+body+"\t"+loadedAt...)
}
