package helpdesk

import (
	"fmt"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// The kinds of request, in the order of kinds.
const (
	kindTicket = iota
	kindInbox
	kindComment
	kindEdit
	kindReassign
)

var kinds = []drive.Kind{{Name: "ticket"}, {Name: "inbox", MultiShard: true}, {Name: "comment"}, {Name: "edit"}, {Name: "reassign", MultiShard: true}}

const (
	meanStatements = 0.35*3 + 0.15*3 + 0.25*3 + 0.15*2 + 0.1*6
	// activitySkew is the Zipf exponent by which some customers are busier than others.
	activitySkew = 0.6
)

var addComment = client.NewStatement("INSERT INTO desk_comments (customer_id, number, position, body) VALUES ($1, $2, $3, '" + body + "') RETURNING comment_id")

// desk is one process's share of one run.
type desk struct {
	data
	env      *drive.Env
	begin    *client.Statement
	activity drive.Zipf
	// saved and unsure count the requests that have, or may have, saved a ticket.
	saved, unsure atomic.Int64
}

func (d *desk) next(s *drive.Session) (drive.Transaction, error) {
	id := ticketID{d.activity.Rank(s.Rand.Float64()), s.Rand.Int64N(ticketsPerCustomer)}
	switch percent := s.Rand.IntN(100); {
	case percent < 35:
		return drive.Transaction{Kind: kindTicket, Statements: 3, Run: func(c *client.Conn) error { return showTicket(c, id) }}, nil
	case percent < 50:
		return drive.Transaction{Kind: kindInbox, Statements: 3, Run: func(c *client.Conn) error { return showInbox(c, id.customer) }}, nil
	case percent < 75:
		return d.atomically(kindComment, 3, func(c *client.Conn) error { return comment(c, id) }), nil
	case percent < 90:
		priority := s.Rand.Int64N(priorities)
		return d.atomically(kindEdit, 2, func(c *client.Conn) error { return edit(c, id, priority) }), nil
	}
	step := 1 + s.Rand.Int64N(d.agents()-1)
	return d.atomically(kindReassign, 6, func(c *client.Conn) error { return d.reassign(c, id, step) }), nil
}

// atomically runs work, which saves one ticket, in a transaction block.
func (d *desk) atomically(kind, statements int, work func(*client.Conn) error) drive.Transaction {
	return drive.Transaction{Kind: kind, Statements: statements, Writes: true, Done: d.count, Run: func(c *client.Conn) error {
		if _, err := c.Do(d.begin); err != nil {
			return err
		}
		if err := work(c); err != nil {
			return err
		}
		_, err := c.Do(client.Commit)
		return err
	}}
}

func (d *desk) count(outcome drive.Outcome) {
	switch outcome {
	case drive.Committed:
		d.saved.Add(1)
	case drive.Unknown:
		d.unsure.Add(1)
	}
}

func comment(c *client.Conn, id ticketID) error {
	t, err := loadTicket(c, lockTicket, id)
	if err != nil {
		return err
	}
	t.comments++
	result, err := c.Do(addComment, id.customer, id.number, t.comments)
	if err != nil {
		return err
	}
	if result.Int() < 1 {
		return fmt.Errorf("a comment on ticket %v got no id", id)
	}
	return t.save().Run(c)
}

// edit takes no lock, and is declined if another request saves the ticket first.
func edit(c *client.Conn, id ticketID, priority int64) error {
	t, err := loadTicket(c, getTicket, id)
	if err != nil {
		return err
	}
	t.priority = priority
	save := t.save()
	result, err := c.Do(save.Statement, save.Args...)
	switch {
	case err != nil || result.Count == 1:
		return err
	case result.Count > 1:
		return fmt.Errorf("ticket %v was saved %d times at once", id, result.Count)
	}
	now, err := loadTicket(c, getTicket, id)
	if err != nil {
		return err
	}
	if now.version <= t.version {
		return fmt.Errorf("ticket %v was not saved, though nobody else had changed it", id)
	}
	return drive.ErrDeclined
}

// reassign passes a ticket to the agent that is step further on. It locks agents in the order of their ids.
func (d *desk) reassign(c *client.Conn, id ticketID, step int64) error {
	t, err := loadTicket(c, lockTicket, id)
	if err != nil {
		return err
	}
	from, to := t.agent, (t.agent+step)%d.agents()
	for _, agent := range []int64{min(from, to), max(from, to)} {
		by := int64(1)
		if agent == from {
			by = -1
		}
		if err := changeLoad(c, agent, by); err != nil {
			return err
		}
	}
	t.agent = to
	return t.save().Run(c)
}
