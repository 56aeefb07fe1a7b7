package helpdesk

import (
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/tools/client"
)

// These are the pages that only read. Their statements run in autocommit, so each may see more than the last.

const ticketsShown, commentsShown = 5, 10

var (
	getCustomer = client.NewStatement("SELECT c.name, p.name FROM desk_customers c JOIN desk_plans p ON p.plan_id = c.plan_id WHERE c.customer_id = $1 LIMIT 2")
	getComments = client.NewStatement("SELECT comment_id, position, body, created_at FROM desk_comments " +
		"WHERE customer_id = $1 AND number = $2 ORDER BY comment_id DESC LIMIT 10")
	countTickets = client.NewStatement("SELECT count(*) FROM desk_tickets WHERE customer_id = $1")
	mostUrgent   = client.NewStatement(selectTickets + " ORDER BY priority DESC, number LIMIT 5")
	getAgents    = client.NewStatement(selectAgents + " IN ($1, $2, $3, $4, $5)")
)

func showCustomer(c *client.Conn, customer int64) error {
	result, err := c.Do(getCustomer, customer)
	if err != nil {
		return err
	}
	if len(result.Rows) != 1 || !isName(result.Rows[0].Text(0), "customer", customer) || !isName(result.Rows[0].Text(1), "plan", customer%plans) {
		return fmt.Errorf("customer %d or its plan is missing, doubled or another's", customer)
	}
	return nil
}

// showTicket shows a ticket with its latest comments. Those were added under the ticket's lock, so their ids are in order.
func showTicket(c *client.Conn, id ticketID) error {
	if err := showCustomer(c, id.customer); err != nil {
		return err
	}
	t, err := loadTicket(c, getTicket, id)
	if err != nil {
		return err
	}
	result, err := c.Do(getComments, id.customer, id.number)
	if err != nil {
		return err
	}
	rows := result.Rows
	if len(rows) == 0 || rows[0].Int(1) < t.comments || int64(len(rows)) != min(rows[0].Int(1), commentsShown) {
		return fmt.Errorf("ticket %v counts %d comments, and some are not shown", id, t.comments)
	}
	for i, row := range rows {
		if row.Int(1) != rows[0].Int(1)-int64(i) || string(row.Text(2)) != body {
			return fmt.Errorf("ticket %v: comment %d is wrong or out of order", id, row.Int(0))
		}
	}
	return nil
}

// showInbox counts a customer's tickets, lists the most urgent, and fetches their agents in one statement.
func showInbox(c *client.Conn, customer int64) error {
	result, err := c.Do(countTickets, customer)
	if err != nil {
		return err
	}
	if result.Int() != ticketsPerCustomer {
		return fmt.Errorf("customer %d has %d tickets", customer, result.Int())
	}
	if result, err = c.Do(mostUrgent, customer); err != nil {
		return err
	}
	if len(result.Rows) != ticketsShown {
		return fmt.Errorf("customer %d has %d most urgent tickets", customer, len(result.Rows))
	}
	agents, last := make([]int64, 0, ticketsShown), ticket{priority: priorities}
	for _, row := range result.Rows {
		t, err := ticketFrom(row)
		if err != nil {
			return err
		}
		if t.customer != customer || t.priority > last.priority || t.priority == last.priority && t.number <= last.number {
			return fmt.Errorf("customer %d: ticket %v is another's or out of order", customer, t.ticketID)
		}
		agents, last = append(agents, t.agent), t
	}
	return showAgents(c, agents)
}

func showAgents(c *client.Conn, agents []int64) error {
	result, err := c.Do(getAgents, agents...)
	if err != nil {
		return err
	}
	got := make([]int64, 0, len(agents))
	for _, row := range result.Rows {
		if !isName(row.Text(2), "agent", row.Int(0)) {
			return fmt.Errorf("agent %d has another's name", row.Int(0))
		}
		got = append(got, row.Int(0))
	}
	slices.Sort(got)
	slices.Sort(agents)
	if agents = slices.Compact(agents); !slices.Equal(got, agents) {
		return fmt.Errorf("asked for agents %v, and got %v", agents, got)
	}
	return nil
}
