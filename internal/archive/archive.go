// Package archive keeps a cluster's base backups, WAL and restorable points in a directory that all shard nodes share.
//
//	archive.json             whose it is
//	latest                   the newest point
//	points/TIME.WRITER       points, one to a line
//	shard-N/base/NAME        base backups
//	shard-N/wal/NAME.WRITER  WAL segments and timeline histories
//
// A deposed primary may go on writing for a moment, so every file that grows has one writer, whose random name it bears.
// Everything has a checksum. A point is published only once all that it needs is on the archive's disk.
package archive

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/datadir"
)

const (
	format    = 1
	labelFile = "archive.json"
)

// Dir is an archive's absolute path. It is also a command-line flag.
type Dir string

// Set takes a path as the user wrote it. The empty one means no archive.
func (d *Dir) Set(text string) (err error) {
	if strings.Contains(text, "://") {
		return errors.New("an archive must be a directory, such as a mounted network file system: object stores are not supported")
	}
	if text != "" {
		text, err = filepath.Abs(text)
	}
	*d = Dir(text)
	return err
}

func (d *Dir) String() string { return string(*d) }

// Type implements pflag.Value.
func (d *Dir) Type() string { return "directory" }

func (d Dir) path(names ...string) string { return filepath.Join(string(d), filepath.Join(names...)) }

// Label describes the cluster that writes to an archive.
type Label struct {
	Format   int    `json:"format"`
	Cluster  string `json:"cluster"`
	Shards   int    `json:"shards"`
	Replicas int    `json:"replicas"`
	// Postgres is the major version.
	Postgres int `json:"postgres"`
}

// Label reads an archive's label.
func (d Dir) Label() (label Label, err error) {
	text, err := os.ReadFile(d.path(labelFile))
	if err == nil {
		err = json.Unmarshal(text, &label)
	}
	if err == nil && label.Format != format {
		err = fmt.Errorf("it has format %d, and this release reads format %d", label.Format, format)
	}
	if err != nil {
		return label, fmt.Errorf("read the label of the archive in %s: %w", d, err)
	}
	return label, nil
}

// Claim makes an existing directory ready for one shard of a cluster, unless it is another cluster's.
func (d Dir) Claim(label Label, shard int) (Shard, error) {
	label.Format = format
	found, err := d.Label()
	if errors.Is(err, fs.ErrNotExist) {
		text, _ := json.Marshal(label)
		// A link never replaces, so of two clusters only one wins.
		if err = put(d.path(labelFile), os.Link, content(text)); err == nil || errors.Is(err, fs.ErrExist) {
			found, err = d.Label()
		}
	}
	if err != nil {
		return Shard{}, err
	}
	if found != label {
		return Shard{}, d.Foreign()
	}
	s := d.Shard(shard)
	for _, dir := range []string{d.path(pointsDir), s.path(baseDir), s.path(walDir)} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return Shard{}, err
		}
	}
	return s, errors.Join(datadir.Sync(s.path()), datadir.Sync(d.path()))
}

// Foreign is the error for an archive that another cluster has written.
func (d Dir) Foreign() error {
	return fmt.Errorf("%s is the archive of another cluster: give this one an empty directory", d)
}

// Shard is one shard's part of an archive.
type Shard struct{ dir Dir }

// Shard returns a shard's part.
func (d Dir) Shard(shard int) Shard { return Shard{Dir(d.path("shard-" + strconv.Itoa(shard)))} }

func (s Shard) path(names ...string) string { return s.dir.path(names...) }

// unique adds a writer's name to a file's.
func unique(name string) string { return name + "." + rand.Text()[:8] }

func content(text []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	}
}

// put has a file filled under another name, and then places it durably.
func put(path string, place func(from, to string) error, fill func(io.Writer) error) error {
	file, err := os.OpenFile(unique(path)+".tmp", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) //nolint:errcheck // a rename leaves nothing
	defer file.Close()
	if err := fill(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := place(file.Name(), path); err != nil {
		return err
	}
	return datadir.Sync(filepath.Dir(path))
}

// growing is a file that only one writer adds to.
type growing struct {
	path string
	size int64
}

// add appends durably. What a failure leaves behind is overwritten by the next call.
// The file is opened anew each time, so that its removal is noticed.
func (g *growing) add(data []byte) error {
	flags := os.O_WRONLY
	if g.size == 0 {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(g.path, flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, g.size)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && g.size == 0 {
		err = datadir.Sync(filepath.Dir(g.path))
	}
	if err == nil {
		g.size += int64(len(data))
	}
	return err
}

// names lists a directory in order.
func names(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	list := make([]string, len(entries))
	for i, entry := range entries {
		list[i] = entry.Name()
	}
	return list, err
}
