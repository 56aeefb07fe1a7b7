package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/chore"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	defaultSharedBuffers = "128MB"
	defaultMaxWALMB      = 1536
	maxPrepared          = 1024
	segmentMB            = wal.SegmentSize >> 20
)

// tuned are defaults that operators may change.
var tuned = map[string]string{
	"jit":                        "off",
	"update_process_title":       "off",
	"random_page_cost":           "1.1",
	"work_mem":                   "16MB",
	"wal_buffers":                "8MB",
	"checkpoint_timeout":         fmt.Sprintf("%.0fs", chore.Spread(18*time.Minute).Seconds()),
	"autovacuum_naptime":         fmt.Sprintf("%.0fs", chore.Spread(36*time.Second).Seconds()),
	"wal_sender_timeout":         "10s",
	"wal_receiver_timeout":       "10s",
	"log_min_error_statement":    "panic", // statements hold users' data
	"log_timezone":               "UTC",
	"timezone":                   "UTC",
	"default_text_search_config": "pg_catalog.english",
	// Backends must not depend on files in /dev/shm, which is small in a container and which systemd may empty.
	// What this much memory does not hold is mapped from the data directory.
	"min_dynamic_shared_memory":  "32MB",
	"dynamic_shared_memory_type": "mmap",
	// No backend runs SERIALIZABLE, and at the default these tables take 17 MB more.
	"max_pred_locks_per_transaction": "10",
	// A standby refuses to start with less of these than its primary had.
	"max_locks_per_transaction": "64",
	"max_worker_processes":      "8",
}

// fixed are settings that durability, failover or the node's reading of the log rest on.
var fixed = map[string]string{
	"fsync":                        "on",
	"full_page_writes":             "on",
	"synchronous_commit":           "on",
	"wal_sync_method":              "fdatasync",
	"data_sync_retry":              "off",
	"restart_after_crash":          "off",
	"wal_level":                    "replica",
	"hot_standby":                  "on",
	"hot_standby_feedback":         "off",
	"recovery_target_timeline":     "latest",
	"max_wal_senders":              "10",
	"max_replication_slots":        "16",
	"wal_receiver_status_interval": "1s",
	"wal_retrieve_retry_interval":  "50ms",
	"hba_file":                     inherited + accessFile,
	"unix_socket_directories":      inherited + runDir,
	"unix_socket_permissions":      "0700",
	"lc_messages":                  "C",
	"log_checkpoints":              "on",
	"log_destination":              "stderr",
	"logging_collector":            "off",
	"log_min_messages":             "warning",
	"log_error_verbosity":          "verbose",
	"log_line_prefix":              "%p|%b|",
}

// Upstream is a primary, and the way in which a standby may stream from it.
type Upstream struct {
	// Addr may be named, as a link's may.
	Addr string
	Slot Slot
}

// Slot names the replication slot of one incarnation of one member in one term.
// A standby whose node lags behind events finds its slot gone, and so cannot
// stream from a primary whose history it has not checked.
type Slot struct {
	Member            int
	Term, Incarnation uint64
}

func (s Slot) String() string { return fmt.Sprintf("%s%d_%d", s.family(), s.Term, s.Incarnation) }
func (s Slot) family() string { return fmt.Sprintf("member%d_", s.Member) }

// standbyName is the application_name of the standbys whose acknowledgements count in a term.
func standbyName(term uint64) string { return fmt.Sprint("term", term) }

func (s *storage) password() string { return s.Secret.Password("replication") }

// endpoint says how to reach another member's PostgreSQL. It has no password, since it shows on command lines and in the log.
func endpoint(named string) string {
	name, addr := link.SplitNamed(named)
	host, port, _ := net.SplitHostPort(addr)
	// Binding SCRAM to the TLS channel proves to each end that the other knows the secret.
	security := "sslmode=require channel_binding=require"
	if socket.IsLoopback(addr) {
		security = "sslmode=disable"
	}
	return fmt.Sprintf("host=%s port=%s user=%s dbname=postgres connect_timeout=5 %s", host, port, userFor(name), security)
}

// userFor returns the user by which a login asks for the member of that name. The two halves
// of a split share their system's identifier, so PostgreSQL would take either's WAL for the other's.
func userFor(name string) string {
	if name == "" {
		return "postgres"
	}
	return fmt.Sprintf("member_%.8x", sha256.Sum256([]byte(name)))
}

// conninfo is endpoint for PostgreSQL's own programs, which then notice within seconds that the peer is gone.
func conninfo(addr, application string) string {
	return endpoint(addr) + " gssencmode=disable keepalives_idle=5 keepalives_interval=2 tcp_user_timeout=10000" +
		" passfile=" + inherited + passFile + " application_name=" + application
}

// streaming returns the settings of a standby of upstream.
func (s *Server) streaming(upstream Upstream, application string) map[string]string {
	return map[string]string{
		// A stream costs little to begin again, and after a cut TCP would wait long before it tried the old one.
		"primary_conninfo":  conninfo(upstream.Addr, application) + " keepalives_idle=1 keepalives_interval=1 tcp_user_timeout=3000",
		"primary_slot_name": upstream.Slot.String(),
		// Both standbys would fill each new segment with zeros at the same moment, while commits wait. See journal/epochs.md.
		"wal_init_zero": "off",
		// A new primary must first finish its restartpoint, so one should seldom be under way.
		"checkpoint_completion_target": "0.2",
	}
}

// configure writes the configuration file. PostgreSQL reads it at its next start or reload.
func (s *Server) configure(layers ...map[string]string) error {
	all := s.base()
	for _, layer := range layers {
		maps.Copy(all, layer)
	}
	s.configuring.Lock()
	defer s.configuring.Unlock()
	return s.writeConfig(all)
}

// writeConfig needs s.configuring.
func (s *Server) writeConfig(all map[string]string) error {
	limits := s.fitToRoom(all)
	var text strings.Builder
	text.WriteString("# Written by Sluice, which overwrites any change.\n")
	quote := strings.NewReplacer(`'`, `''`, `\`, `\\`)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&text, "%s = '%s'\n", name, quote.Replace(all[name]))
	}
	if err := s.write(configFile, text.String(), false); err != nil {
		return err
	}
	s.configured, s.limitsMB = all, limits
	return nil
}

func (s *storage) maxWALMB() int { return cmp.Or(s.MaxWALMB, defaultMaxWALMB) }

// sealingSecret is for pg_sluice.seal.
var sealingSecret = rand.Text()

func (s *Server) base() map[string]string {
	all := maps.Clone(tuned)
	all["shared_buffers"] = cmp.Or(s.SharedBuffers, defaultSharedBuffers)
	all["max_connections"] = strconv.Itoa(s.MaxConnections)
	all["max_prepared_transactions"] = strconv.Itoa(maxPrepared)
	all["port"], all["listen_addresses"] = s.port, ""
	if s.Install.Version >= 18 {
		all["io_method"] = "sync" // three processes fewer, and point reads gain nothing from them
	}
	if s.Replicated {
		all["wal_log_hints"] = "on" // for pg_rewind
	}
	maps.Copy(all, withSessionDefaults(s.settings))
	maps.Copy(all, fixed)
	all["krb_server_keyfile"] = sealingSecret
	if s.Extensions != nil {
		all[allowedExtensions] = strings.Join(s.Extensions, ",")
	}
	// A running server cannot load the libraries of a package that has replaced its own.
	all["shared_preload_libraries"] = strings.TrimSuffix("plpgsql,libpqwalreceiver,dblink,pageinspect,amcheck,"+all["shared_preload_libraries"], ",")
	return all
}

const accessRules = `# Written by Sluice, which overwrites any change.
local   all                  all                    trust
local   replication          postgres               trust
`

// writeAccess writes the rules for logins here, and the password for this member's elsewhere.
func (s *Server) writeAccess() error {
	return cmp.Or(s.write(accessFile, accessRules, false), s.write(passFile, "*:*:*:*:"+s.password()+"\n", false))
}

// checkSettings has PostgreSQL read the configuration, so that a mistake in it is not taken for a crash.
func (s *Server) checkSettings(ctx context.Context) error {
	if s.MaxWALMB != 0 && s.MaxWALMB < 8*segmentMB {
		return fmt.Errorf("the WAL limit must be at least %d MiB", 8*segmentMB)
	}
	if state, _ := s.Guard(); state == GuardOn && strings.EqualFold(s.settings["io_method"], "io_uring") {
		return errors.New("the page guard cannot check reads by io_uring: choose another io_method, or give --no-page-guard")
	}
	if err := s.configure(s.settings); err != nil { // with the defaults for sessions too
		return err
	}
	if _, err := s.run(ctx, "postgres", "-C", "port", "-D", inherited, "--config-file="+inherited+configFile); err != nil {
		return fmt.Errorf("checking PostgreSQL's settings: %w", err)
	}
	return nil
}
