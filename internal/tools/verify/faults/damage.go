package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// harm spoils the files that match a pattern, within a node's directory.
type harm struct {
	pattern string
	spoil   func(path string) error
}

// A node meets all of these as it starts. Damage that lay unnoticed could add up to two lost disks.
var (
	memberHarms = []harm{
		{"postgres/data/global/pg_control", zeroHead},
		{"postgres/data/global/pg_control", os.RemoveAll},
		{"postgres/data/PG_VERSION", os.RemoveAll},
		{"postgres/data/pg_xact", os.RemoveAll},
		{"postgres/data/pg_wal/0*", os.RemoveAll},
	}
	// PostgreSQL starts without these, or fails with no code for damage.
	smallHarms = []harm{
		{"postgres/data/pg_wal/*.history", os.RemoveAll},
		{"postgres/data/global/pg_filenode.map", zeroHead},
		{"postgres/data/base/?????/pg_filenode.map", zeroHead},
		{"postgres/data/sluice_bounds*", zeroHead},
	}
	metaHarms = []harm{
		{"etcd-*/member/snap/db", zeroHead},
		{"etcd-*/member/snap/db", flipCeilings},
		{"etcd-*/member/wal/*.wal", zeroHead},
		{"etcd-*/member/wal", os.RemoveAll},
	}
)

func damage(sort suits, harms []harm) injection {
	return func(_ context.Context, j *Injector) error {
		name, h := j.harm(sort).Name, harms[j.Rand.IntN(len(harms))]
		j.fault.Parts = []string{fmt.Sprint(h.pattern, " of ", name)}
		if err := j.kill(name); err != nil {
			return err
		}
		dir := j.Cluster.NodeDir(name)
		paths, err := fs.Glob(os.DirFS(dir), h.pattern)
		if err == nil && len(paths) == 0 {
			return fmt.Errorf("%s has no %s", name, h.pattern)
		}
		for _, path := range paths {
			err = errors.Join(err, h.spoil(filepath.Join(dir, path)))
		}
		return err
	}
}

func zeroHead(path string) error { return zeroAt(path, 0) }

// flipCeilings changes a digit of the oracle's record in a meta node's database.
func flipCeilings(path string) error {
	const field = `"ceiling":`
	file, err := os.ReadFile(path)
	at := 0
	for _, before := range bytes.SplitAfter(file, []byte(field)) {
		if at += len(before); err == nil && at < len(file) {
			err = flipBit(path, int64(at)+1)
		}
	}
	return err
}
