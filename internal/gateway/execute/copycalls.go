package execute

import "github.com/sluicedb/sluice/internal/gateway/txn"

// A backend that waits in a call reads no input. So a COPY whose triggers may call is sent with all of its input at once.

// copyPortion is how much input that is for a plan.CopyIn that is Portioned.
const copyPortion = 1 << 20

// keepInput adds data to that of a part.
func (c *copyIn) keepInput(part int, data []byte) error {
	n := c.run.parts[part].Nesting
	n.Input = append(n.Input, data...)
	return c.run.reserve(len(data))
}

func (c *copyIn) sendWithInput() error {
	r := c.run
	size := 0
	for i := range r.parts {
		size += len(r.parts[i].Nesting.Input)
	}
	defer func() { r.release(r.gathered - int64(size)) }()
	r.owners, c.owners = c.owners, nil
	return r.send(txn.Batch{More: true, CopySees: c.sight.copySees})
}
