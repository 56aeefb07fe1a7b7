package drive

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/tools/client"
)

// Step is a statement that must change exactly one row.
type Step struct {
	Statement *client.Statement
	Args      []int64
}

// NewStep returns a step.
func NewStep(statement *client.Statement, args ...int64) Step { return Step{statement, args} }

// Run sends the step by itself.
func (s Step) Run(c *client.Conn) error {
	result, err := c.Do(s.Statement, s.Args...)
	if err != nil {
		return err
	}
	return s.check(result)
}

func (s Step) check(result client.Result) error {
	if result.Count != 1 {
		return fmt.Errorf("%d rows changed by %v, with %v", result.Count, s.Statement, s.Args)
	}
	return nil
}

// Change runs steps as one transaction: in a single batch if pipelined, and otherwise waiting for each answer.
func Change(c *client.Conn, begin *client.Statement, steps []Step, pipelined bool) error {
	if pipelined {
		return changeAtOnce(c, begin, steps)
	}
	if _, err := c.Do(begin); err != nil {
		return err
	}
	for _, step := range steps {
		if err := step.Run(c); err != nil {
			return err
		}
	}
	_, err := c.Do(client.Commit)
	return err
}

func changeAtOnce(c *client.Conn, begin *client.Statement, steps []Step) error {
	c.Add(begin)
	for _, step := range steps {
		c.Add(step.Statement, step.Args...)
	}
	c.Add(client.Commit)
	results, err := c.Send()
	if err != nil {
		return err
	}
	if len(results) != len(steps)+2 {
		return fmt.Errorf("%d results for a pipeline of %d statements", len(results), len(steps)+2)
	}
	for i, step := range steps {
		if err := step.check(results[i+1]); err != nil {
			return err
		}
	}
	return nil
}
