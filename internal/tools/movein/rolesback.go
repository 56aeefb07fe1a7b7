package movein

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

//go:embed rolesback.sql
var rolesBackSQL string

func (j *job) readClusterRoles(ctx context.Context) ([]roleLine, error) {
	return collect(ctx, j.cluster, pgx.RowToStructByPos[roleLine], rolesBackSQL)
}

// carryRolesBack gives the old server what has changed in the cluster's roles and settings since the switch. Its own changes of anything else stay.
// A role that one side lacks has been an obstacle already.
func (j *job) carryRolesBack(ctx context.Context) error {
	lines, err := j.readClusterRoles(ctx)
	var database string
	var shared []string
	names := map[string]string{"0": "PUBLIC"}
	if err == nil {
		err = j.old.QueryRow(ctx, "SELECT quote_ident(current_database()), ARRAY(SELECT rolname::text FROM pg_roles WHERE NOT rolsuper AND rolname <> 'sluice')").Scan(&database, &shared)
	}
	if err != nil {
		return err
	}
	var id, name string
	rows, _ := j.cluster.Query(ctx, "SELECT oid::text, quote_ident(rolname) FROM pg_roles WHERE rolname = ANY ($1::text[])", shared)
	if _, err := pgx.ForEachRow(rows, []any{&id, &name}, func() error { names[id] = name; return nil }); err != nil {
		return err
	}
	var changes []roleLine
	for _, line := range roleChanges(j.state.Script.ClusterRoles, lines) {
		if name := names[line.Subject]; name != "" {
			subject := "role " + name
			if line.Subject == "0" {
				subject = "settings"
			}
			changes = append(changes, roleLine{Subject: subject, Make: fmt.Sprintf(line.Make, name, database)})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	if j.state.Script.ClusterRoles == nil {
		if err := j.refuseOverwriting(ctx, changes); err != nil {
			return err
		}
	}
	// The record is on the other side, and so comes second. Each change can be made twice.
	if err := j.changeRoles(ctx, j.old, changes, func(context.Context) error { return nil }); err != nil {
		return err
	}
	j.state.Script.ClusterRoles = lines
	return j.save(ctx)
}

// refuseOverwriting is for a switch that noted only the old server's roles, as those of 0.5.0 did. All of the cluster's then count
// as changed, which is harmless unless the old server's have changed too.
func (j *job) refuseOverwriting(ctx context.Context, changes []roleLine) error {
	lines, _, err := j.readRoles(ctx)
	if err != nil {
		return err
	}
	var obstacles []obstacle
	for _, own := range roleChanges(j.state.Script.Roles, lines) {
		o := obstacle{"overwriting " + own.Subject, own.Subject + ": the old server has had a change since the switch, which the cluster's passwords and settings may replace"}
		if slices.ContainsFunc(changes, func(c roleLine) bool { return c.Subject == own.Subject }) && !slices.Contains(obstacles, o) {
			obstacles = append(obstacles, o)
		}
	}
	return j.refuse(obstacles)
}
