package client

import (
	"bytes"
	"errors"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// AwaitNotification returns the payload of the next notification to an idle connection.
func (c *Conn) AwaitNotification() (string, error) {
	const pidSize = 4
	for {
		m, err := c.next(true)
		if err != nil {
			return "", c.lose(err)
		}
		switch body := m.Body(); {
		case m.Type() == 'E':
			return "", c.lose(sqlerr.Decode(body))
		case m.Type() != 'A':
		case len(body) < pidSize:
			return "", c.lose(errors.New("a malformed notification"))
		default:
			_, payload, _ := bytes.Cut(body[pidSize:], []byte{0})
			return string(bytes.TrimSuffix(payload, []byte{0})), nil
		}
	}
}
