package shard

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/restore"
	"github.com/sluicedb/sluice/internal/secret"
)

const (
	homeFormat   = 1
	identityFile = "member.json"
)

// identity says whose directory this is. It catches mistakes, and copies that a split has given up.
type identity struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Shard   int    `json:"shard"`
	Name    string `json:"name"`
	// Incarnation is that of the last node that ran here.
	Incarnation uint64 `json:"incarnation"`
	// Attempt is that of the split which made the data, if one did.
	Attempt uint64 `json:"attempt,omitempty"`
	// Setbacks counts the restarts, so that a machine that keeps failing is given no primaries.
	Setbacks placement.Setbacks `json:"setbacks,omitzero"`
	// Restore is set while the data is that of a restore which this member has not seen finished.
	Restore restore.Mark `json:"restore,omitzero"`
}

// home is a node's directory.
type home struct {
	dir *os.File
	identity
}

func openHome(config Config) (*home, error) {
	if config.Dir == "" || config.Name == "" || len(config.Meta) == 0 {
		return nil, errors.New("a shard node needs a name, a directory and the meta nodes' addresses")
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(config.Dir)
	if err != nil {
		return nil, err
	}
	h := &home{dir, identity{Format: homeFormat, Cluster: ClusterID(config.Secret), Shard: config.Shard, Name: config.Name}}
	if err := h.load(); err != nil {
		h.close()
		return nil, fmt.Errorf("directory %s: %w", config.Dir, err)
	}
	return h, nil
}

// ClusterID names the cluster that has a secret, in its directories and its archive.
func ClusterID(key secret.Secret) string { return hex.EncodeToString(key.Derive("cluster id")[:8]) }

func (h *home) close() { _ = h.dir.Close() }

func (h *home) load() error {
	var found identity
	switch err := datadir.ReadJSON(filepath.Join(h.dir.Name(), identityFile), &found); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		slog.Warn("replacing a damaged "+identityFile, "error", err)
	case found.Format != homeFormat:
		return fmt.Errorf("it has format %d, and this release reads format %d", found.Format, homeFormat)
	case found.Cluster != h.Cluster:
		return errors.New("it belongs to a cluster with another secret")
	case found.Shard != h.Shard || found.Name != h.Name:
		return fmt.Errorf("it belongs to member %q of shard %d", found.Name, found.Shard)
	}
	h.Incarnation, h.Attempt, h.Setbacks, h.Restore = found.Incarnation, found.Attempt, found.Setbacks, found.Restore
	return nil
}

func (h *home) save() error {
	return datadir.WriteJSON(filepath.Join(h.dir.Name(), identityFile), h.identity, 0o644)
}
