package movein

import (
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

//go:embed objects.sql
var objectsSQL string

// object is a row of objects.sql. The zero value is one that a side lacks.
type object struct {
	// Definition is a hash. Guarded has its text if that is a function's with guards.
	Name, Rights, Definition, Guarded string
}

// guards reports whether o is another object with nothing but guards added. An upgrade can change those during an import.
func (o object) guards(other object) bool {
	hash := sha256.Sum256([]byte(routine.Unguarded(o.Guarded)))
	return o.Guarded != "" && base64.StdEncoding.EncodeToString(hash[:]) == other.Definition
}

// objects returns what the old server and the cluster have under each name.
func (j *job) objects(ctx context.Context) (map[string][2]object, error) {
	pairs := map[string][2]object{}
	for i, s := range []side{j.old, j.cluster} {
		found, err := collect(ctx, s, pgx.RowToStructByPos[object], objectsSQL, j.state.Phase == switched)
		if err != nil {
			return nil, err
		}
		for _, o := range found {
			pair := pairs[o.Name]
			pair[i] = o
			pairs[o.Name] = pair
		}
	}
	return pairs, nil
}

// noteBuilt excuses the definitions that differ from the start, and what the cluster alone has by then. Nothing excuses a missing object, or other rights.
func (j *job) noteBuilt(ctx context.Context) error {
	pairs, err := j.objects(ctx)
	if err = cmp.Or(err, j.checkSchema(ctx)); err != nil {
		return err
	}
	built := map[string][2]string{}
	for name, pair := range pairs {
		if pair[1].Name != "" && pair[0].Definition != pair[1].Definition {
			built[name] = [2]string{pair[0].Definition, pair[1].Definition}
		}
	}
	j.state.Script.Built = built
	return j.save(ctx)
}

// compareObjects fails unless both sides have the same objects, owners and rights, and the stream has all of the leader's data.
func (j *job) compareObjects(ctx context.Context) (err error) {
	var obstacles []obstacle
	if j.state.Phase == following {
		if err = j.checkSchema(ctx); err == nil {
			err = j.carryRoles(ctx)
		}
		if err == nil {
			obstacles, err = j.obstacles(ctx)
		}
	}
	if err == nil {
		err = j.checkTables(ctx)
	}
	if err != nil {
		return err
	}
	large, err := j.cluster.texts(ctx, "SELECT oid::text FROM pg_largeobject_metadata WHERE $1 LIMIT 1", j.state.Phase == switched)
	if err != nil {
		return err
	} else if len(large) > 0 {
		obstacles = append(obstacles, obstacle{What: "the cluster has the large object " + large[0] + ", which cannot be followed"})
	}
	pairs, err := j.objects(ctx)
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		if what := difference(pairs[name][0], pairs[name][1], j.state.Script.Built[name]); what != "" {
			obstacles = append(obstacles, obstacle{name, "the " + name + " " + what})
		}
	}
	return cmp.Or(err, j.refuse(obstacles))
}

func difference(old, cluster object, built [2]string) string {
	excused := built == [2]string{old.Definition, cluster.Definition}
	switch {
	case cluster.Name == "":
		return "is on the old server alone"
	case old.Name == "" && excused:
		return ""
	case old.Name == "":
		return "is on the cluster alone"
	case old.Rights != cluster.Rights:
		return fmt.Sprintf("has the owner, state and rights %q on the old server, and %q on the cluster", old.Rights, cluster.Rights)
	case old.Definition != cluster.Definition && !excused && !cluster.guards(old):
		return "has another definition on the cluster"
	}
	return ""
}

// checkTables fails unless the leader has exactly the tables and columns that are followed, and the follower has those too.
func (j *job) checkTables(ctx context.Context) error {
	for _, s := range []side{j.old, j.cluster} {
		tables, err := s.tables(ctx)
		if err != nil {
			return err
		}
		followed := map[string]any{}
		for _, t := range j.state.Tables {
			followed[t.Name] = t
		}
		leads := s.isOld == (j.state.Phase == following)
		// The placement may have added columns or widened keys. Then there is a way in, but none back.
		exact := s.isOld || leads
		for _, t := range tables {
			if was, known := followed[t.Name]; known && exact && !reflect.DeepEqual(was, t) || !known && leads {
				return fmt.Errorf("%w: %s", errTables, t.Name)
			}
			delete(followed, t.Name)
		}
		if len(followed) > 0 {
			return fmt.Errorf("%w: %s", errTables, slices.Min(slices.Collect(maps.Keys(followed))))
		}
	}
	return nil
}

var errTables = errors.New("tables or columns have changed since the import began, so the two sides differ")
