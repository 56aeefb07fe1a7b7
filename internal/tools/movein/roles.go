package movein

import (
	"context"
	_ "embed"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

//go:embed roles.sql
var rolesSQL string

// roleLine is one fact about a role or the database's settings, which are its Subject.
type roleLine struct{ Subject, Key, Make, Change, Undo string }

func (j *job) readRoles(ctx context.Context) (lines []roleLine, leftBehind []string, err error) {
	all, err := collect(ctx, j.old, pgx.RowToStructByPos[roleLine], rolesSQL)
	for _, line := range all {
		if line.Key == "" {
			leftBehind = append(leftBehind, line.Make)
		} else {
			lines = append(lines, line)
		}
	}
	return lines, leftBehind, err
}

// sayLeftBehind names what has come to be so since the import began.
func (j *job) sayLeftBehind(ctx context.Context) error {
	_, lines, err := j.readRoles(ctx)
	for _, line := range lines {
		if !slices.Contains(j.state.Script.LeftBehind, line) {
			j.say("%s", line)
		}
	}
	return err
}

// roleChanges returns lines whose Make lead from one state of the roles to another.
func roleChanges(from, to []roleLine) (changes []roleLine) {
	byKey := func(lines []roleLine) map[[2]string]roleLine {
		found := map[[2]string]roleLine{}
		for _, line := range lines {
			found[[2]string{line.Subject, line.Key}] = line
		}
		return found
	}
	had, wanted := byKey(from), byKey(to)
	for _, line := range slices.Backward(from) {
		if _, stays := wanted[[2]string{line.Subject, line.Key}]; !stays && line.Undo != "" {
			changes = append(changes, roleLine{Subject: line.Subject, Make: line.Undo})
		}
	}
	for _, line := range to {
		switch old, was := had[[2]string{line.Subject, line.Key}]; {
		case !was:
			changes = append(changes, line)
		case old != line:
			changes = append(changes, roleLine{Subject: line.Subject, Make: line.Change})
		}
	}
	return changes
}

// carryRoles brings along what has changed in roles and settings, which no trigger sees.
func (j *job) carryRoles(ctx context.Context) error {
	lines, _, err := j.readRoles(ctx)
	changes := roleChanges(j.state.Script.Roles, lines)
	if err != nil || len(changes) == 0 {
		return err
	}
	j.state.Script.Roles = lines
	return j.changeRoles(ctx, j.cluster, changes, j.save)
}

// changeRoles commits the changes together with what record writes. What the side refuses is an obstacle.
func (j *job) changeRoles(ctx context.Context, s side, changes []roleLine, record func(context.Context) error) error {
	var obstacles []obstacle
	err := s.run(ctx, "BEGIN; "+s.guard)
	for i := 0; err == nil && i < len(changes); i++ {
		if err = s.run(ctx, "SAVEPOINT s", changes[i].Make, "RELEASE s"); err != nil && !passes(err) {
			statement, _, _ := strings.Cut(changes[i].Make, " PASSWORD ")
			obstacles = append(obstacles, obstacle{changes[i].Subject, refusal(statement, err).Error()})
			err = s.run(ctx, "ROLLBACK TO s", "RELEASE s")
		}
	}
	if err == nil {
		err = j.refuse(obstacles)
	}
	if err == nil {
		err = record(ctx)
	}
	if err == nil {
		err = s.run(ctx, "COMMIT")
	}
	if err == nil {
		j.say("brought along %d changes of roles or settings", len(changes)-len(obstacles))
	}
	return err
}
