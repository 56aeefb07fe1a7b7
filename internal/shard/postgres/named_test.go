package postgres

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
)

func TestPortRefusesALoginThatIsMeantForAnotherMember(t *testing.T) {
	named := options(t)
	named.Name = "1/a"
	a, b := pair(t, named, options(t))
	upstream, _ := b.admittedBy(a, 2)
	upstream.Addr = link.Named("2/a", a.Listen)
	if err := b.Copy(b.ctx, upstream); err == nil || !strings.Contains(err.Error(), "1/a has taken over the address") {
		t.Errorf("a copy of another shard gave %v", err)
	}
	upstream.Addr = link.Named("1/a", a.Listen)
	check(b.Copy(b.ctx, upstream))
}
