package ddl

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// keepCues gives the hidden triggers for cues to the tables whose own may call, and takes them from the others.
func (c *change) keepCues() error {
	var statements []shardwire.Statement
	for _, r := range c.after.Relations() {
		if wanted := c.after.WantedCues(r); wanted != r.Cues {
			statements = append(statements, privileged("set_cues", r.QualifiedName(), strconv.Itoa(int(wanted.Before)), strconv.Itoa(int(wanted.After))))
		}
	}
	if statements == nil {
		return nil
	}
	c.narrow, c.scope = false, "any"
	if err := c.do(c.all(), statements...); err != nil {
		return err
	}
	return c.describeAgain()
}
