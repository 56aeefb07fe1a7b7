package testcluster

import "errors"

// mistakes fails a cluster whose nodes have panicked or found a claim too narrow, since a test may well take the dropped session or the error for its own doing.
func (c *Cluster) mistakes() error {
	found, err := c.Mistakes()
	for _, report := range found {
		err = errors.Join(err, errors.New(report))
	}
	return err
}
