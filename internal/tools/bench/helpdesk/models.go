package helpdesk

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	selectTickets = "SELECT customer_id, number, agent_id, priority, comments, version, subject, updated_at FROM desk_tickets WHERE customer_id = $1"
	selectAgents  = "SELECT agent_id, assigned, name FROM desk_agents WHERE agent_id"
)

var (
	getTicket  = client.NewStatement(selectTickets + " AND number = $2 LIMIT 2")
	lockTicket = client.NewStatement(selectTickets + " AND number = $2 LIMIT 2 FOR UPDATE")
	saveTicket = client.NewStatement("UPDATE desk_tickets SET agent_id = $3, priority = $4, comments = $5, version = $6, updated_at = now() " +
		"WHERE customer_id = $1 AND number = $2 AND version = $7")
	lockAgent = client.NewStatement(selectAgents + " = $1 LIMIT 2 FOR UPDATE")
	saveAgent = client.NewStatement("UPDATE desk_agents SET assigned = $2 WHERE agent_id = $1")
)

// ticket is a row that has been read, and may be changed and saved.
type ticket struct {
	ticketID
	agent, priority, comments, version int64
}

func ticketFrom(row client.Row) (ticket, error) {
	t := ticket{ticketID{row.Int(0), row.Int(1)}, row.Int(2), row.Int(3), row.Int(4), row.Int(5)}
	if !isName(row.Text(6), "ticket", t.index()) {
		return t, fmt.Errorf("ticket %v has another's subject", t.ticketID)
	}
	return t, nil
}

func loadTicket(c *client.Conn, how *client.Statement, id ticketID) (ticket, error) {
	result, err := c.Do(how, id.customer, id.number)
	if err != nil {
		return ticket{}, err
	}
	if len(result.Rows) != 1 || result.Rows[0].Int(0) != id.customer || result.Rows[0].Int(1) != id.number {
		return ticket{}, fmt.Errorf("ticket %v is missing, doubled or another's", id)
	}
	return ticketFrom(result.Rows[0])
}

// save is a step that changes no row if the ticket has been saved since it was read.
func (t ticket) save() drive.Step {
	return drive.NewStep(saveTicket, t.customer, t.number, t.agent, t.priority, t.comments, t.version+1, t.version)
}

// changeLoad locks an agent, and saves it with so many more tickets.
func changeLoad(c *client.Conn, agent, by int64) error {
	result, err := c.Do(lockAgent, agent)
	if err != nil {
		return err
	}
	if len(result.Rows) != 1 || !isName(result.Rows[0].Text(2), "agent", agent) {
		return fmt.Errorf("agent %d is missing, doubled or another's", agent)
	}
	return drive.NewStep(saveAgent, agent, result.Rows[0].Int(1)+by).Run(c)
}
