// Package gateway assembles the node that clients connect to.
//
// A gateway is stateless: nothing on its disk outlives it. This package only
// wires its parts together and owns their lifetimes.
package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/secret"
)

// Config describes one gateway. A zero limit or duration takes its default.
type Config struct {
	// Name is unique in the cluster, such as "gateway-0".
	Name string
	// Listen is the host:port for clients.
	Listen string
	// Advertise is the address shown in the topology. It defaults to Listen.
	Advertise string
	MetaAddrs []string
	Secret    secret.Secret
	// Dir holds results spilled to disk. It defaults to the system's temporary directory.
	Dir string

	// TLSCert and TLSKey are PEM files. Without them the gateway makes a self-signed certificate.
	TLSCert, TLSKey string
	// RequireTLS refuses clients that do not encrypt.
	RequireTLS bool

	// MaxSessions defaults to 50,000.
	MaxSessions int
	// BufferBytes bounds the memory for unsent results and kept input. It defaults to 256 MiB.
	BufferBytes int64
	// SpillBytes bounds the same on disk. It defaults to 32 GiB.
	SpillBytes int64
	// Retention is how long shards keep outcomes. It defaults to 24 hours.
	Retention time.Duration
	// DrainTimeout is how long open transactions may go on once ctx ends. It defaults to 5 seconds.
	DrainTimeout time.Duration

	// Ready, if set, is called once the gateway accepts clients.
	Ready func()
}

// Run serves clients until ctx ends, then drains: it closes idle sessions at
// once and the others when their transactions end.
func Run(ctx context.Context, cfg Config) error {
	return errors.New("the gateway does not serve yet")
}
