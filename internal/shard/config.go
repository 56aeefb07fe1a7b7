package shard

import (
	"net"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/secret"
)

// Config describes one shard node.
type Config struct {
	// Shard is the shard's number, from 0.
	Shard int
	// Name identifies the member within its shard, such as "shard-0-a". A node
	// that starts under a known name on a new address replaces that member.
	Name string
	// Dir holds the node's files. It is created if it is missing. The caller keeps other nodes out of it.
	Dir string
	// Addr is the host:port at which other nodes reach this one.
	Addr string
	// PostgresAddr is the host:port at which the shard's other members reach this one's PostgreSQL.
	PostgresAddr string
	// Zone names the machines that may fail together with this one. It may be empty.
	Zone string
	// ListenHost is the interface to listen on, if not the host of Addr and PostgresAddr.
	ListenHost string
	// Meta lists the meta nodes' addresses.
	Meta []string
	// Secret is the cluster's secret.
	Secret secret.Secret

	// PostgresBin is the directory of PostgreSQL's programs. If empty, postgres.Find chooses.
	PostgresBin string
	// SharedBuffers is PostgreSQL's shared_buffers, such as "4GB". If empty, it follows the machine's memory.
	SharedBuffers string
	// Unguarded spares PostgreSQL the check of each page that it reads. Only storage with checksums
	// of its own can do without that. journal/page-guard.md has what it costs.
	Unguarded bool
	// MaxWALMB bounds PostgreSQL's max_wal_size in MiB, and is also the most WAL that is
	// kept for a member that is away. The default is 1024.
	MaxWALMB int
	// Settings are further PostgreSQL settings, each "name=value". Those that
	// could weaken durability or failover are refused.
	Settings []string
	// Extensions are allowed beside those that PostgreSQL trusts.
	Extensions []string
	// MaxBackends bounds the backends that serve clients. The default is 128.
	MaxBackends int
	// Retention is how long transaction outcomes are kept. Zero means the default.
	Retention time.Duration
	// Archive, unless empty, takes base backups and WAL, and keeps them for ArchiveKeep. Zero means the default.
	Archive     archive.Dir
	ArchiveKeep time.Duration
	// AwaitRestore keeps an empty node from founding its shard, so that a restore can. It has no effect on a shard that has served.
	AwaitRestore bool
}

// listenAddr returns where to listen in order to be reached at addr.
func (c *Config) listenAddr(addr string) string {
	if _, port, err := net.SplitHostPort(addr); err == nil && c.ListenHost != "" {
		return net.JoinHostPort(c.ListenHost, port)
	}
	return addr
}
