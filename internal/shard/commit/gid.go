package commit

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/txid"
)

// GID is the name of a prepared transaction. It holds all that a later term needs to finish it.
type GID struct {
	Attempt       txid.Attempt
	Home          uint32
	HomeTerm      uint64
	ChangesSchema bool
}

// String holds only letters, digits, '-' and ':', so it needs no escaping in SQL.
func (g GID) String() string {
	b := g.Attempt.Append(append(make([]byte, 0, 96), "sluice1:"...))
	for _, n := range []uint64{uint64(g.Attempt.N), uint64(g.Home), g.HomeTerm} {
		b = strconv.AppendUint(append(b, ':'), n, 10)
	}
	return string(strconv.AppendBool(append(b, ':'), g.ChangesSchema))
}

// ParseGID reads what String wrote.
func ParseGID(s string) (GID, error) {
	var g GID
	id, rest, _ := strings.Cut(strings.TrimPrefix(s, "sluice1:"), ":")
	_, err := fmt.Sscanf(rest, "%d:%d:%d:%t", &g.Attempt.N, &g.Home, &g.HomeTerm, &g.ChangesSchema)
	if err == nil {
		g.Attempt.ID, err = txid.Parse(id)
	}
	if err != nil || g.String() != s {
		return GID{}, fmt.Errorf("prepared transaction %q is not one of Sluice's", s)
	}
	return g, nil
}
