package testcluster

import "errors"

// panics fails a cluster whose nodes have panicked, since a test may well take the dropped session or the error for its own doing.
func (c *Cluster) panics() error {
	found, err := c.Panics()
	for _, report := range found {
		err = errors.Join(err, errors.New(report))
	}
	return err
}
