// Package movein copies a live PostgreSQL into a cluster, follows it, and switches between the two.
//
// The cluster has the import's phase, in the schema sluice_import. Each step either commits together with its record or
// can be made again, so a run begins by reading the phase, and an error is met by beginning anew. One command
// works at a time, under an advisory lock on the old server. One that only follows gives way to any other.
package movein

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/follow"
	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

// Action is what a command is to do.
type Action int

// Follow and Switch begin the import if need be.
const (
	Follow Action = iota
	Check
	Compare
	Switch
	Back
	Finish
	// Reopen is Finish, and also lets the old server take writes after a switch.
	Reopen
	// liftFence only lets the side that leads take writes.
	liftFence
)

// Options describe one command.
type Options struct {
	Action   Action
	From, To string
	// Placement is SQL that runs before the rows are copied.
	Placement string
	// Accept names obstacles that are not to stop the import.
	Accept []string
	// PgDump is the path of that program.
	PgDump string
	// Jobs is how many tables or pieces are copied or compared at once.
	Jobs int
	Out  io.Writer
}

type phase string

// The phases, in order.
const (
	unbegun   phase = ""
	preparing phase = "preparing"
	defining  phase = "making tables"
	copying   phase = "copying rows"
	building  phase = "building indexes and keys"
	following phase = "following the old server"
	switched  phase = "switched: the cluster takes the writes"
	returning phase = "switching back"
	returned  phase = "switched back: the old server takes the writes"
)

// state is the row of sluice_import.state.
type state struct {
	Phase phase
	// Done counts the phase's statements that have run.
	Done   int
	Script script
	Tables []apply.Table
}

const (
	// patience is for how long a side may be away.
	patience = 5 * time.Minute
	// writersPatience is for how long the beginning waits for transactions that were open by then.
	writersPatience = time.Hour

	lockNotAvailable = "55P03"
)

//go:embed old.sql
var oldSQL string

type job struct {
	Options
	old, cluster side
	// name is that of the slots and publications, and token what both sides of one import have.
	name, token string
	state       state
	// reached says that both sides have answered once, and followed is the phase in which the command has followed.
	reached  bool
	followed phase

	mu     sync.Mutex
	saidAt time.Time
}

var (
	errYielded = errors.New("another command has its turn")
	errChanged = errors.New("the old database's schema has changed")
)

// Run carries out one command. Follow goes on until ctx ends, or another command changes the phase.
func Run(ctx context.Context, o Options) error {
	j := &job{Options: o, saidAt: time.Now()}
	for sound := time.Now(); ; {
		began := time.Now()
		err := j.attempt(ctx)
		if time.Since(began) > time.Minute || errors.Is(err, errYielded) {
			sound = time.Now()
		}
		switch {
		case errors.Is(err, errYielded):
		case ctx.Err() != nil && j.followed != unbegun:
			return nil
		case ctx.Err() != nil || !j.reached || !passes(err) || time.Since(sound) > patience:
			return err
		default:
			j.say("trying again after: %v", err)
			alarm.Sleep(ctx, time.Second)
		}
	}
}

// passes reports whether an error is due to a conflict, or to a server that is away.
func passes(err error) bool {
	if code := client.Code(err); code != "" {
		return slices.Contains([]string{sqlerr.CodeRestart, sqlerr.CodeUnknown, sqlerr.CodeOverloaded, "40P01", "55006", "57P01", "57P02", "57P03"}, code)
	}
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, follow.ErrSilent) || errors.Is(err, errHangs) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || pgconn.SafeToRetry(err)
}

func (j *job) say(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	fmt.Fprintf(j.Out, format+"\n", args...)
	j.saidAt = time.Now()
}

// progress is say, but only now and then.
func (j *job) progress(format string, args ...any) {
	j.mu.Lock()
	due := time.Since(j.saidAt) > 5*time.Second
	j.mu.Unlock()
	if due {
		j.say("  "+format, args...)
	}
}

func (j *job) attempt(ctx context.Context) error {
	old, err1 := configure(j.From, formats, oldSettings)
	cluster, err2 := configure(j.To, formats)
	err := errors.Join(err1, err2)
	if err != nil {
		return err
	}
	if j.old, err = connect(ctx, old); err != nil {
		return fmt.Errorf("log in to the old server as a superuser: %w", err)
	}
	defer j.old.close()
	j.old.isOld = true
	if err := j.old.leavePath(ctx); err != nil {
		return err
	}
	old.RuntimeParams["search_path"], cluster.RuntimeParams["search_path"] = ownPath, ownPath
	if j.cluster, err = connect(ctx, cluster); err != nil {
		return err
	}
	defer j.cluster.close()
	j.cluster.path = j.old.path
	j.reached = true
	if err = j.awaitTurn(ctx); err == nil {
		err = j.load(ctx)
	}
	if err == nil && j.state.Phase != unbegun && j.Action != Check {
		if err = j.claimCluster(ctx); err == nil {
			err = j.load(ctx) // an earlier command may have committed meanwhile
		}
	}
	if err == nil {
		err = j.accept(ctx)
	}
	if err != nil {
		return err
	}
	if j.actForOwners(); j.state.Phase != unbegun {
		j.say("%s", j.state.Phase)
	}
	err = j.act(ctx)
	if err != nil && !passes(err) && !errors.Is(err, errYielded) { // DDL can make any step fail
		if changed := j.checkSchema(ctx); errors.Is(changed, errChanged) {
			return changed
		}
	}
	return err
}

// accept adds to the obstacles that earlier commands have accepted.
func (j *job) accept(ctx context.Context) error {
	s := &j.state.Script
	s.Accepted = slices.Compact(slices.Sorted(slices.Values(append(s.Accepted, j.Accept...))))
	if len(j.Accept) == 0 || j.state.Phase == unbegun || j.Action == Check || j.Action == Finish || j.Action == Reopen {
		return nil
	}
	return j.save(ctx)
}

// load reads the state.
func (j *job) load(ctx context.Context) error {
	const sidesSQL = `SELECT to_regnamespace('sluice') IS NOT NULL, current_setting('server_version_num')::int,
		coalesce(obj_description(to_regnamespace('sluice_import'), 'pg_namespace'), '')`
	var isCluster [2]bool
	var versions [2]int
	var oldToken string
	if err := errors.Join(
		j.old.QueryRow(ctx, "SELECT 'sluice_import_' || oid FROM pg_database WHERE datname = current_database()").Scan(&j.name),
		j.old.QueryRow(ctx, sidesSQL).Scan(&isCluster[0], &versions[0], &oldToken),
		j.cluster.QueryRow(ctx, sidesSQL).Scan(&isCluster[1], &versions[1], &j.token),
	); err != nil {
		return err
	}
	if isCluster[0] || !isCluster[1] || versions[0] < 140000 {
		return errors.New("--from must be a PostgreSQL 14 or later without a schema named sluice, and --to a cluster")
	}
	if j.state = (state{}); j.token == "" {
		// A dead command's first commit may be under way. DDL waits for that.
		if err := j.cluster.run(ctx, "BEGIN; DROP TABLE IF EXISTS sluice_import.nothing; ROLLBACK"); err != nil {
			return err
		}
		if err := j.cluster.QueryRow(ctx, sidesSQL).Scan(nil, nil, &j.token); err != nil || j.token == "" {
			return err
		}
	}
	s := &j.state
	var script, tables []byte
	var earlier bool
	// The lock waits for a commit that a dead command has left under way.
	err := j.cluster.QueryRow(ctx, "SELECT phase, done, script::text, tables::text, to_regproc('sluice_import.frozen') IS NULL FROM sluice_import.state FOR UPDATE").
		Scan(&s.Phase, &s.Done, &script, &tables, &earlier)
	switch {
	case err != nil:
	case !earlier:
		err = errors.Join(json.Unmarshal(script, &s.Script), j.loadTables(ctx, tables))
	case j.Action != Finish && j.Action != Reopen:
		err = errors.New("an earlier release began this import: go on with that release's program, or end it with --finish, after which the old server takes writes")
	}
	mayLackToken := s.Phase == preparing || s.Phase == returned || j.Action == Finish || j.Action == Reopen
	if err == nil && oldToken != j.token && (oldToken != "" || !mayLackToken) {
		return errors.New("the cluster has an import from another database")
	}
	return err
}

// loadTables also reads the last release's record, which says only whether a column is XML. The old server knows the rest.
func (j *job) loadTables(ctx context.Context, stored []byte) error {
	err := json.Unmarshal(stored, &j.state.Tables)
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); !ok || !strings.HasSuffix(e.Field, "XML") {
		return err
	}
	tables, err := j.old.tables(ctx)
	paths := map[[2]string][]apply.Path{}
	for _, t := range tables {
		for _, c := range t.Columns {
			paths[[2]string{t.Name, c.Name}] = c.XML
		}
	}
	for _, t := range j.state.Tables {
		for i, c := range t.Columns {
			t.Columns[i].XML = paths[[2]string{t.Name, c.Name}]
		}
	}
	return err
}

func (j *job) act(ctx context.Context) error {
	elsewhere, err := j.switchedElsewhere(ctx)
	switch was := j.state.Phase; {
	case err != nil:
		return err
	case j.Action == Finish || j.Action == Reopen:
		return j.finish(ctx, elsewhere)
	case elsewhere:
		return errSwitchedElsewhere
	case j.Action == liftFence && (was == following || was == returning):
		return j.old.unfence(ctx)
	case j.Action == liftFence && was == switched:
		return j.cluster.unfence(ctx)
	case j.Action == liftFence:
		return nil
	case j.followed != unbegun && was != j.followed:
		j.say("another command has ended the following")
		return nil
	case j.Action == Check && was == unbegun:
		err := j.check(ctx)
		if err == nil {
			j.say("there is no obstacle")
		}
		return err
	case j.Action == Check:
		obstacles, err := j.obstacles(ctx)
		return cmp.Or(err, j.checkSchema(ctx), j.sayLeftBehind(ctx), j.refuse(obstacles))
	case j.Action == Back && was != switched && was != returning && was != returned:
		return errors.New("there is no switch to undo")
	case j.Action == Compare && was == unbegun:
		return errors.New("nothing has been imported")
	}
	if err := j.advance(ctx); err != nil {
		return err
	}
	w := way{j.old, j.cluster}
	switch now := j.state.Phase; {
	case now == returned && j.Action != Back:
		return errors.New("the switch has been undone; end this import with --finish")
	case j.Action == Switch || j.Action == Back:
		return nil
	case now == switched:
		w = way{j.cluster, j.old}
	}
	if err := w.leader.unfence(ctx); err != nil { // after a switch that died half way
		return err
	}
	f, err := j.follow(ctx, w)
	if err != nil {
		return err
	}
	defer f.close()
	switch {
	case j.Action != Compare:
		return j.keepFollowing(ctx, f)
	case w.leader.isOld:
		return j.compare(ctx, f)
	}
	return j.readingAsOwners(ctx, func() error {
		f.leader.readings = j.cluster.readings
		return j.compare(ctx, f)
	})
}

// advance goes through the phases as far as the Action asks.
func (j *job) advance(ctx context.Context) error {
	steps := []struct {
		from phase
		run  func(context.Context) error
		to   phase
	}{
		{unbegun, j.begin, preparing},
		{preparing, j.prepare, defining},
		{defining, func(ctx context.Context) error { return j.define(ctx, j.state.Script.Before) }, copying},
		{copying, j.copyRows, building},
		{building, j.build, following},
	}
	err := j.checkSchema(ctx)
	for _, step := range steps {
		if err == nil && j.state.Phase == step.from {
			if err = step.run(ctx); err == nil {
				err = j.enter(ctx, step.to, "")
			}
		}
	}
	if err == nil && j.state.Phase == following && j.Action == Switch {
		err = j.switchOver(ctx)
	}
	if err == nil && j.state.Phase == switched {
		if err = j.old.stopLeading(ctx, j.name); err == nil && j.Action == Back {
			err = j.switchBack(ctx)
		}
	}
	if err == nil && j.state.Phase == returning {
		if err = j.old.unfence(ctx); err != nil {
			return errors.Join(err, j.letWrite(ctx, j.old))
		}
		err = j.enter(ctx, returned, "")
	}
	if err == nil && j.state.Phase == returned {
		err = errors.Join(j.old.clean(ctx, j.name), j.cluster.stopLeading(ctx, j.name))
	}
	return err
}

// enter commits a new phase, together with some other SQL.
func (j *job) enter(ctx context.Context, p phase, with string) error {
	err := j.cluster.write(ctx, fmt.Sprintf("UPDATE sluice_import.state SET phase = '%s', done = 0; %s", p, with))
	if err == nil {
		j.state.Phase, j.state.Done = p, 0
		j.say("%s", p)
	}
	return err
}

func (j *job) save(ctx context.Context) error {
	script, err1 := json.Marshal(j.state.Script)
	tables, err2 := json.Marshal(j.state.Tables)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	return j.cluster.write(ctx, fmt.Sprintf("UPDATE sluice_import.state SET script = %s, tables = %s", sqltext.Literal(string(script)), sqltext.Literal(string(tables))))
}

func (j *job) ownSchema() string {
	return "CREATE SCHEMA sluice_import; COMMENT ON SCHEMA sluice_import IS '" + j.token + "';" + frozenSQL
}

func (j *job) begin(ctx context.Context) error {
	if err := j.check(ctx); err != nil {
		return err
	}
	j.token = rand.Text()
	script, err := json.Marshal(j.state.Script)
	if err != nil {
		return err
	}
	err = j.cluster.run(ctx, j.ownSchema()+turnSQL+`CREATE TABLE sluice_import.position (lsn pg_lsn); ALTER TABLE sluice_import.position REPLICA IDENTITY FULL;
		INSERT INTO sluice_import.position VALUES ('0/0'); CREATE TABLE sluice_import.state (phase text PRIMARY KEY, done int, script json, tables json);
		INSERT INTO sluice_import.state VALUES ('`+string(preparing)+"', 0, "+sqltext.Literal(string(script))+", '[]')")
	if err != nil {
		return err
	}
	return j.claimCluster(ctx)
}

// prepare reads the old schema, once any change of it would be noticed.
func (j *job) prepare(ctx context.Context) (err error) {
	s := &j.state
	if err = j.old.clean(ctx, j.name); err == nil {
		err = j.old.run(ctx, j.ownSchema()+oldSQL)
	}
	if err == nil { // a migration that is under way has fired no event trigger
		err = j.old.awaitWriters(ctx, fencePatience)
	}
	if _, open := errors.AsType[openError](err); open {
		j.say("waiting, since %v", err)
		err = j.old.awaitWriters(ctx, writersPatience)
	}
	var resets []string
	if err == nil {
		resets, err = j.old.texts(ctx, `SELECT 'DROP FUNCTION ' || note FROM sluice_import.schema_changes
			UNION ALL SELECT format('COMMENT ON FUNCTION sluice_import.lasting_rights IS %L', sluice_import.lasting_rights())`)
	}
	if err == nil {
		err = j.old.run(ctx, resets...)
	}
	var obstacles []obstacle
	if err == nil {
		obstacles, err = j.obstacles(ctx)
	}
	if err = cmp.Or(err, j.refuse(obstacles)); err == nil {
		s.Script, err = j.readScript(ctx)
	}
	if j.actForOwners(); err == nil {
		s.Tables, err = j.old.tables(ctx)
	}
	if err == nil {
		err = j.old.publish(ctx, j.name, s.Tables)
	}
	if err == nil {
		err = j.save(ctx)
	}
	return err
}

func (j *job) build(ctx context.Context) error {
	if err := j.define(ctx, j.state.Script.After); err != nil {
		return err
	}
	return j.noteBuilt(ctx)
}

// finish leaves the fence of an old server that has been switched from, so that a forgotten client loses no write.
func (j *job) finish(ctx context.Context, switchedElsewhere bool) error {
	was := j.state.Phase
	fenced, err := j.old.isFenced(ctx)
	if err == nil && fenced && was == switched { // a --reopen after --finish could no longer do this
		err = j.raiseSequences(ctx)
	}
	switch {
	case err != nil:
	case fenced && j.Action == Finish && (was == switched || was == unbegun || switchedElsewhere):
		j.say("the old server goes on refusing writes, until --reopen")
		err = j.old.stopLeading(ctx, j.name)
	default:
		err = j.old.clean(ctx, j.name)
	}
	if err != nil || was == unbegun {
		return err
	}
	if err := j.cluster.write(ctx, resumeSQL); err != nil {
		return err
	}
	return j.cluster.clean(ctx, j.name)
}

// checkSchema fails if DDL on the old database has ended the import.
func (j *job) checkSchema(ctx context.Context) error {
	if !slices.Contains([]phase{defining, copying, building, following}, j.state.Phase) {
		return nil
	}
	changes, err := j.old.texts(ctx, "SELECT what FROM sluice_import.schema_changes LIMIT 1")
	if len(changes) > 0 {
		return fmt.Errorf("%w (%s); end this import with --finish, and begin anew on an empty cluster", errChanged, changes[0])
	}
	return err
}

func (j *job) keepFollowing(ctx context.Context, f *follower) (err error) {
	for j.followed = j.state.Phase; ; {
		for began := time.Now(); err == nil && time.Since(began) < time.Second; {
			err = f.applyBatch(ctx, noLimit)
		}
		if err == nil {
			err = j.checkSchema(ctx)
		}
		var wanted bool
		var behind int64
		if err == nil {
			err = errors.Join(
				j.old.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))").Scan(&wanted),
				f.leader.QueryRow(ctx, "SELECT (pg_current_wal_flush_lsn() - $1::text::pg_lsn)::bigint", f.at.String()).Scan(&behind))
		}
		if err != nil {
			return err
		} else if wanted {
			return errYielded
		}
		j.progress("%d kB behind", behind>>10)
	}
}
