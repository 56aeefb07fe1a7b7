package movein

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// No trigger sees nextval. So a fence leaves each sequence at the end of a range that ends with its last value, and keeps
// what undoes that in a comment, which no publication sends.

// frozen is a sequence that a fence has stopped or, without a Name, a right that the last release's fence has taken.
type frozen struct {
	Name, Undo string
	Last       int64
	Called     bool
}

// frozenSQL makes the object that has the comment.
const frozenSQL = "CREATE FUNCTION sluice_import.frozen() RETURNS void LANGUAGE sql AS '';"

func (s side) frozen(ctx context.Context) (objects []frozen, err error) {
	err = s.QueryRow(ctx, "SELECT coalesce(obj_description(to_regproc('sluice_import.frozen'), 'pg_proc'), '[]')::json").Scan(&objects)
	return objects, err
}

// keepFrozen returns the statement that stores them.
func keepFrozen(objects []frozen) string {
	text, _ := json.Marshal(append([]frozen{}, objects...)) // cannot fail for this type
	return "COMMENT ON FUNCTION sluice_import.frozen IS " + sqltext.Literal(string(text))
}

func (f frozen) setValue() string {
	return fmt.Sprintf("SELECT setval(%s, %d, %t)", sqltext.Literal(f.Name), f.Last, f.Called)
}

func (f frozen) setValueWithinLimits() string {
	return fmt.Sprintf("SELECT setval(seqrelid, kept, %t OR kept <> %d) FROM pg_sequence, least(greatest(%[2]d, seqmin), seqmax) kept WHERE seqrelid = %s::regclass",
		f.Called, f.Last, sqltext.Literal(f.Name))
}

const sequencesSQL = `SELECT seqrelid::regclass::text, format('ALTER SEQUENCE %s MINVALUE %s MAXVALUE %s START %s RESTART %s CYCLE',
			seqrelid::regclass, seqmin, seqmax, seqstart, CASE WHEN NOT seqcycle THEN 'NO' END),
		seqincrement > 0, (2::numeric ^ (8 * typlen - 1) - 1)::bigint
		FROM pg_sequence JOIN pg_type t ON t.oid = seqtypid WHERE seqrelid IN (SELECT c.oid` + relationsSQL + ") ORDER BY seqrelid"

type sequence struct {
	Name, Undo string
	Rises      bool
	// Bound is the highest value of its type.
	Bound int64
}

// stopAt returns what leaves a sequence with no value after the given one.
func (q sequence) stopAt(last int64) string {
	low := min(last, q.Bound-1)
	end := low
	if q.Rises {
		end = max(last, -q.Bound)
		low = end - 1
	}
	return fmt.Sprintf("ALTER SEQUENCE %s MINVALUE %d MAXVALUE %d START %[2]d RESTART; %[4]s", q.Name, low, low+1, frozen{Name: q.Name, Last: end, Called: true}.setValue())
}

// freeze stops the sequences.
func (s side) freeze(ctx context.Context) error {
	sequences, err := collect(ctx, s, pgx.RowToStructByPos[sequence], sequencesSQL)
	if err != nil {
		return err
	}
	if err := s.run(ctx, "BEGIN; "+s.guard); err != nil {
		return errors.Join(err, s.run(ctx, "ROLLBACK"))
	}
	reads := []string{fmt.Sprintf("SET LOCAL lock_timeout = '%v'", fencePatience)}
	for _, q := range sequences {
		reads = append(reads, fmt.Sprintf("ALTER SEQUENCE %s NO CYCLE; SELECT json_build_object('Last', last_value, 'Called', is_called) FROM %[1]s", q.Name))
	}
	results, err := s.PgConn().Exec(ctx, strings.Join(reads, ";")).ReadAll()
	var objects []frozen
	var stops []string
	for _, r := range results {
		if len(r.Rows) > 0 && err == nil {
			q := sequences[len(objects)]
			f := frozen{Name: q.Name, Undo: q.Undo}
			err = json.Unmarshal(r.Rows[0][0], &f)
			objects, stops = append(objects, f), append(stops, q.stopAt(f.Last))
		}
	}
	if err == nil {
		err = s.run(ctx, strings.Join(append(stops, keepFrozen(objects), "COMMIT"), ";"))
	}
	if err != nil { // its locks would keep the fence from being lifted
		return errors.Join(err, s.run(ctx, "ROLLBACK"))
	}
	return nil
}

// thaw returns the statements that undo freeze.
func (s side) thaw(ctx context.Context) (statements []string, err error) {
	objects, err := s.frozen(ctx)
	for _, f := range objects {
		if statements = append(statements, f.Undo); f.Name != "" {
			set := f.setValue
			if s.isOld { // see raiseSequences
				set = f.setValueWithinLimits
			}
			statements = append(statements, set())
		}
	}
	if statements != nil {
		statements = append(statements, keepFrozen(nil))
	}
	return statements, err
}

// copySequences gives the follower the values at which the leader's have stopped. The old server gets them, and their limits, when its fence is lifted.
func copySequences(ctx context.Context, w way) error {
	values, err1 := w.leader.frozen(ctx)
	kept, err2 := w.follower.frozen(ctx)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	var writes []string
	for _, v := range values {
		if v.Name == "" {
			continue
		} else if !w.follower.isOld {
			writes = append(writes, v.setValue())
		} else if i := slices.IndexFunc(kept, func(f frozen) bool { return f.Name == v.Name }); i >= 0 {
			kept[i] = v
			// This is undone, and shows that the value fits while the cluster can still go on.
			writes = append(writes, v.Undo, v.setValue())
		}
	}
	if !w.follower.isOld {
		return w.follower.write(ctx, strings.Join(writes, ";"))
	}
	return w.follower.run(ctx, "BEGIN;"+strings.Join(writes, ";")+";ROLLBACK", keepFrozen(kept))
}

// raiseSequences has the old server's go on from the cluster's present values, since it may have been given rows with those.
// One whose value lies beyond its old limits stays at that limit.
func (j *job) raiseSequences(ctx context.Context) error {
	kept, err := j.old.frozen(ctx)
	if err = cmp.Or(err, j.cluster.unfence(ctx)); err != nil || len(kept) == 0 {
		return err
	}
	sequences, err := collect(ctx, j.cluster, pgx.RowToStructByPos[sequence], sequencesSQL)
	for _, q := range sequences {
		if i := slices.IndexFunc(kept, func(f frozen) bool { return f.Name == q.Name }); i >= 0 && err == nil {
			err = j.cluster.QueryRow(ctx, "SELECT last_value, is_called FROM "+q.Name).Scan(&kept[i].Last, &kept[i].Called)
		}
	}
	if err != nil {
		return err
	}
	return j.old.run(ctx, keepFrozen(kept))
}
