// Package archive keeps a cluster's base backups, WAL and restorable points in a directory that all shard nodes share,
// or in an S3-compatible store.
//
//	archive.json             whose it is
//	identity                 which of that cluster's it is
//	latest                   the newest point
//	points/TIME.WRITER       points, one to a line; after the clock has gone back, eERA-TIME.WRITER
//	shard-N/base/NAME        base backups
//	shard-N/wal/NAME.WRITER  WAL segments, and each term's history and id
//
// A deposed primary may go on writing for a moment, so every file that grows has one writer, whose random name it bears.
// Everything has a checksum. A point is published only once all that it needs is durable there.
package archive

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	format    = 1
	labelFile = "archive.json"
)

// Label describes the cluster that writes to an archive.
type Label struct {
	Format   int    `json:"format"`
	Cluster  string `json:"cluster"`
	Shards   int    `json:"shards"`
	Replicas int    `json:"replicas"`
	// Postgres is the major version.
	Postgres int `json:"postgres"`
}

// storedLabel is a label's file. Releases up to 0.6.0 wrote no Checksum.
type storedLabel struct {
	Label
	Checksum string `json:"checksum"`
}

func (l Label) stored() storedLabel {
	text, _ := json.Marshal(l)
	return storedLabel{l, checksum(text)}
}

func checksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

// Label reads an archive's label.
func (d Dir) Label() (Label, error) {
	var label storedLabel
	text, err := d.store().read(d.path(labelFile))
	if err == nil {
		err = json.Unmarshal(text, &label)
	}
	if err == nil && label.Format != format {
		err = fmt.Errorf("it has format %d, and this release reads format %d", label.Format, format)
	} else if err == nil && label.Checksum != "" && label != label.stored() {
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		return Label{}, fmt.Errorf("read the label of the archive in %s, %s: %w", d, labelFile, err)
	}
	return label.Label, nil
}

// unique adds a writer's name to a file's.
func unique(name string) string { return name + "." + rand.Text()[:8] }

// pipe has consume read what produce writes. It returns the error of the one that failed first.
func pipe(produce func(io.Writer) error, consume func(io.Reader) error) error {
	out, in := io.Pipe()
	produced := make(chan error, 1)
	go func() {
		err := produce(in)
		if err != nil {
			// An uploader would take an unexpected end of a file for the end of its input.
			_ = in.CloseWithError(errors.New(err.Error()))
		}
		_ = in.Close()
		produced <- err
	}()
	err := consume(out)
	_ = out.Close()
	return cmp.Or(err, <-produced)
}
