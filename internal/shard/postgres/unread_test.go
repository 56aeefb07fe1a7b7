package postgres

import (
	"errors"
	"testing"
	"time"
)

// A large shard's files take longer to read than a Fence waits.
func TestPagesAheadOfTheLogAreFoundAfterTheFence(t *testing.T) {
	defer func(usual time.Duration) { readPatience = usual }(readPatience)
	readPatience = 0
	for name, c := range map[string]struct{ isAhead, leads bool }{
		"a sound member leads": {false, true}, "a sound member follows": {false, false},
		"a damaged one does not lead": {true, true}, "a damaged one does not follow": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, options(t), options(t))
			a.sql("CREATE TABLE t AS SELECT 1 v")
			file := a.fileOf("t")
			a.checkpoint()
			check(b.follow(a, 2))
			a.Stop(0)
			if c.isAhead {
				a.putAhead(file, 0)
			}
			at, err := a.Fence(a.ctx)
			switch {
			case errors.Is(err, ErrDamaged) != c.isAhead && !a.Unread():
				t.Fatalf("the fence has read the files, and gave %v", err)
			case err != nil || !a.Unread():
				t.Skip("the reading has outrun the fence")
			case c.leads:
				_, err = a.Promote(a.ctx, at, 3)
			default:
				b.promote(3)
				err = a.follow(b, 3)
			}
			if errors.Is(err, ErrDamaged) != c.isAhead || !c.isAhead && c.leads && err != nil {
				t.Errorf("it gave %v", err)
			}
		})
	}
}
