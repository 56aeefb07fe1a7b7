// Package postgres runs one member's PostgreSQL: it makes, starts, fences,
// promotes, rewinds and copies it. It decides nothing; the election says what to do.
//
// PostgreSQL always starts as a standby with no upstream, never restarts itself
// after a crash, and dies with this process. Only this process and PostgreSQL's
// user can reach its local socket. A data directory that is being rewound, made
// or removed never passes for a whole one.
//
// One goroutine at a time may call the methods that start or stop PostgreSQL or
// replace its data. Those that only ask, or that a primary's standbys cause, may run beside them.
// The package needs Linux.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/shard/room"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/throttle"
	"github.com/sluicedb/sluice/internal/wal"
)

// Entries of the server's directory.
const (
	dataDir     = "data"
	partialDir  = "data.partial"             // being made or removed
	completeDir = "data.new"                 // whole, and about to replace dataDir
	rewindMark  = "rewinding"                // while this exists, dataDir counts as empty
	clearedMark = "cleared"                  // says that both other members hold all that this one has acknowledged
	hollowMark  = dataDir + "/sluice_hollow" // says what dataDir has silently lost
	labelFile   = dataDir + "/backup_label"  // left by a copy or a rewind, until replay begins
	runDir      = "run"
	configFile  = "postgresql.conf"
	accessFile  = "pg_hba.conf"
	passFile    = "pgpass"
	trialFile   = "trial"
	scratchDir  = "scratch"    // a server on which new programs are proved
	proofFile   = "proof.json" // what that showed
)

// These lie in the data directory, or end the name of a relation's file.
const (
	commitDir     = "pg_xact"
	preparedDir   = "pg_twophase"
	visibilityMap = "_vm"
)

const pageSize = bounds.PageSize

// inherited is how PostgreSQL's programs name the server's directory, which they
// get as an open file. The real path may be too long for a socket, or lead
// through directories that are closed to PostgreSQL's user.
const inherited = "/proc/self/fd/3/"

// Options describe a Server.
type Options struct {
	Install Install
	// Dir is created if it is missing. The caller keeps other nodes out of it.
	Dir string
	// Name is what a named address must call this member.
	Name string
	// Shard is its shard's number.
	Shard int
	// Listen is the host:port for replication, and Encrypt says whether that needs TLS.
	Listen  string
	Encrypt bool
	// Replicated is false in a shard of one member.
	Replicated bool
	// Splittable lets the members of a new shard follow, in a shard of one too.
	Splittable bool
	// Archived keeps some old WAL for the archive, in a shard of one too.
	Archived bool
	// Guarded has each page checked as PostgreSQL reads it.
	Guarded bool
	// NeedsBounds makes it damage if the pages' bounds are lost. Without it they are learned again from the same disk.
	NeedsBounds    bool
	Secret         secret.Secret
	SharedBuffers  string
	MaxWALMB       int
	MaxConnections int
	// Database is the clients'.
	Database string
	// Settings are the operator's, each "name=value".
	Settings []string
	// Extensions are those that clients may create although PostgreSQL does not trust them.
	Extensions []string
	// CatchesUp, if set, reports whether another member's node is at work on that, so that its WAL must be kept.
	CatchesUp func(member int) bool
	// Hears, if set, reports whether another member's node is there.
	Hears func(member int) bool
	// Throttle, if set, makes copies and backups give way to clients.
	Throttle *throttle.Throttle
	// AskOthers, if set, puts a question to the other members' AnswerPage.
	AskOthers func(damage.PageQuestion) (answers []wal.LSN, asked bool)
}

// Server is one PostgreSQL and its files.
type Server struct {
	// It is built in layers, each of which embeds the one before and cannot reach the next: storage, supervisor and soundness.
	soundness
	settings  map[string]string
	closePort func()

	configuring sync.Mutex
	// configured is all that the configuration file holds, and limitsMB the part that follows the disk's room.
	configured map[string]string
	limitsMB   map[string]int

	proving sync.Mutex
	proven  proven
	// refused is the last failure of a proof for a running server's successor.
	refused refusal

	slots sync.Mutex
	// admitted is the latest slot of each member.
	admitted map[int]Slot
}

// Open prepares a server's directory, ends what an earlier node left running
// there, and reports the mistakes that waiting would not mend.
func Open(ctx context.Context, options Options) (*Server, error) {
	s := &Server{admitted: map[int]Slot{}, closePort: func() {}}
	s.Options = options
	var err error
	if _, s.port, err = net.SplitHostPort(s.Listen); err != nil {
		return nil, fmt.Errorf("PostgreSQL's address: %w", err)
	}
	if s.settings, err = ParseSettings(s.Settings); err != nil {
		return nil, err
	}
	if s.Dir, err = filepath.Abs(s.Dir); err != nil {
		return nil, err
	}
	if s.owner, err = unprivileged(); err != nil {
		return nil, err
	}
	if err = os.MkdirAll(filepath.Join(s.Dir, runDir), 0o700); err != nil {
		return nil, err
	}
	if s.root, err = os.OpenRoot(s.Dir); err != nil {
		return nil, err
	}
	if s.dir, err = s.root.Open("."); err != nil {
		return nil, errors.Join(err, s.root.Close())
	}
	for _, step := range []func(context.Context) error{s.endLeftovers, s.claim, s.checkVersion, s.checkSettings, s.checkExtensions, s.openPort} {
		if err := step(ctx); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Close stops PostgreSQL at once and releases the directory.
func (s *Server) Close() {
	s.closePort()
	s.Stop(0)
	s.closeSearch()
	_, _ = s.dir.Close(), s.root.Close()
}

// unprivileged returns the user that PostgreSQL runs as under root, which it refuses to be.
func unprivileged() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		if account, err = user.Lookup("nobody"); err != nil {
			return nil, errors.New("PostgreSQL cannot run as root, and there is no user postgres or nobody")
		}
	}
	uid, err1 := strconv.ParseUint(account.Uid, 10, 32)
	gid, err2 := strconv.ParseUint(account.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(err1, err2)
}

// claim gives the directory to PostgreSQL's user alone. A restored copy may have lost owners and modes.
func (s *storage) claim(context.Context) error {
	if err := s.root.Chmod(dataDir, 0o700); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.root.Chmod(".", 0o700); err != nil || s.owner == nil {
		return err
	}
	return fs.WalkDir(s.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if info.Sys().(*syscall.Stat_t).Uid != s.owner.Uid {
			return s.give(name)
		}
		if name == dataDir {
			return fs.SkipDir
		}
		return nil
	})
}

func (s *storage) give(name string) error {
	if s.owner == nil {
		return nil
	}
	return s.root.Lchown(name, int(s.owner.Uid), int(s.owner.Gid))
}

func (s *storage) checkVersion(context.Context) error {
	text, _ := s.root.ReadFile(dataDir + "/PG_VERSION")
	// A file that holds no number is damage, which the first start finds.
	if version, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && version != s.Install.Version {
		return fmt.Errorf("%s holds data of PostgreSQL %d, but %s is PostgreSQL %d: set SLUICE_PG_BIN", s.DataDir(), version, s.Install.Bin, s.Install.Version)
	}
	return nil
}

// DataDir returns the absolute path of the data directory.
func (s *storage) DataDir() string { return filepath.Join(s.Dir, dataDir) }

// Full reports whether the disk has too little room left to go on writing.
func (s *storage) Full() bool {
	const reserve = 32 << 20
	free, err := s.FreeBytes()
	return err == nil && free < reserve
}

// FreeBytes returns the room on the disk.
func (s *storage) FreeBytes() (uint64, error) {
	disk, err := s.Disk()
	return disk.Free, err
}

// Disk measures the disk.
func (s *storage) Disk() (room.Disk, error) {
	var disk unix.Statfs_t
	err := s.data().WithDescriptor(func(fd int) error { return unix.Fstatfs(fd, &disk) })
	return room.Disk{Size: disk.Blocks * uint64(disk.Bsize), Free: disk.Bavail * uint64(disk.Bsize)}, err
}

// Removed reports whether the server's directory has been deleted or emptied.
func (s *storage) Removed() bool { return !s.exists(runDir) }

// Dial reaches PostgreSQL's local socket, where any role logs in without a password.
func (s *supervisor) Dial(ctx context.Context) (conn net.Conn, err error) {
	err = s.data().WithDescriptor(func(fd int) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/%s/.s.PGSQL.%s", fd, runDir, s.port))
		return err
	})
	return conn, err
}

// SocketDSN is how another process logs in as the superuser of a Server with the given Dir and Listen.
func SocketDSN(dir, listen string) string {
	_, port, _ := net.SplitHostPort(listen)
	quote := strings.NewReplacer(`'`, `\'`, `\`, `\\`)
	return fmt.Sprintf("host='%s' port=%s user=postgres", quote.Replace(filepath.Join(dir, runDir)), port)
}

// connect logs in to the local PostgreSQL as its superuser, whatever the environment says.
func (s *supervisor) connect(ctx context.Context, replication string) (*pgconn.PgConn, error) {
	return s.connectTo(ctx, "postgres", replication)
}

// amongClients outrank what the owner of the clients' database has set for it.
var amongClients = map[string]string{
	"search_path": "pg_catalog", "role": "none", "statement_timeout": "0", "lock_timeout": "0",
	"default_transaction_read_only": "off", "default_transaction_isolation": "read committed",
}

// OwnSettings returns the settings for a superuser's connection to the clients' database.
func OwnSettings() map[string]string { return maps.Clone(amongClients) }

func (s *supervisor) connectTo(ctx context.Context, database, replication string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig("host=/local port=5432 user=postgres sslmode=disable target_session_attrs=any")
	if err != nil {
		return nil, err
	}
	config.Database = database
	config.RuntimeParams = map[string]string{"application_name": "sluice election", "replication": cmp.Or(replication, "off")}
	if database != "postgres" {
		maps.Copy(config.RuntimeParams, amongClients)
	}
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := s.Dial(ctx)
		return socket.Wrap(conn), err
	}
	return pgconn.ConnectConfig(ctx, config)
}

// query runs SQL, and returns the first row of its last result as text, or nil.
func query(ctx context.Context, conn *pgconn.PgConn, sql string) ([]string, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil || len(results) == 0 || len(results[len(results)-1].Rows) == 0 {
		return nil, err
	}
	var row []string
	for _, value := range results[len(results)-1].Rows[0] {
		row = append(row, string(value))
	}
	return row, nil
}
