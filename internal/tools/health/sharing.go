package health

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/placement"
)

// Sharing names a machine or a zone whose failure would stop some shards, since each has two members or more there.
type Sharing struct {
	// Kind is "machine" or "zone".
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Shards []int  `json:"shards"`
}

func (s Sharing) String() string {
	var numbers []string
	for _, shard := range s.Shards {
		numbers = append(numbers, strconv.Itoa(shard))
	}
	return fmt.Sprintf("Members share the %s %s in shard %s", s.Kind, s.Name, strings.Join(numbers, ", "))
}

func (r Report) findSharing() (found []Sharing) {
	machines, zones := map[string][]int{}, map[string][]int{}
	for _, n := range r.Nodes {
		if n.Member != nil {
			site := placement.SiteOf(n.Addr, n.Zone)
			machines[site.Machine] = append(machines[site.Machine], n.Shard)
			zones[site.Zone] = append(zones[site.Zone], n.Shard)
		}
	}
	return append(sharing("machine", machines), sharing("zone", zones)...)
}

// sharing takes the shard of every member in each place.
func sharing(kind string, places map[string][]int) (found []Sharing) {
	delete(places, "")
	for _, name := range slices.Sorted(maps.Keys(places)) {
		var twice []int
		shards := slices.Sorted(slices.Values(places[name]))
		for i := 1; i < len(shards); i++ {
			if shards[i] == shards[i-1] {
				twice = append(twice, shards[i])
			}
		}
		if twice != nil {
			found = append(found, Sharing{kind, name, slices.Compact(twice)})
		}
	}
	return found
}
