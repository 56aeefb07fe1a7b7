package catalog

import "github.com/sluicedb/sluice/internal/shardwire"

// maxPublished is how many tables Published names. Shards compare them with each commit's.
const maxPublished = 64

// Published returns a set that holds every table whose changes are captured.
func (c *Catalog) Published() (tables shardwire.Tables) {
	count := 0
	for _, r := range c.relations {
		if !r.Published {
			continue
		}
		if count++; count > maxPublished {
			return shardwire.AllTables.Without(shardwire.Notifications)
		}
		tables.Add(c.Roots(r.OID))
	}
	return tables
}
