package archive

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
)

// store holds an archive's files. Its methods take whole paths, their writes are
// durable, and their errors wrap fs.ErrNotExist for a file that is not there.
type store interface {
	// prepare makes directories.
	prepare(dirs ...string) error
	// create fails with fs.ErrExist if the file is there.
	create(path string, data []byte) error
	replace(path string, data []byte) error
	read(path string) ([]byte, error)

	// write and open are for a file of any size, which appears only once it is whole.
	// write fails at once if about size bytes cannot fit.
	write(path string, size int64, fill func(io.Writer) error) error
	open(path string) (io.ReadCloser, error)
	find(path string) error

	// grow begins a file that only its caller adds to, and that readGrown reads.
	grow(path string) growing
	readGrown(path string) ([]byte, error)
	// findGrown fails unless the file has all that it had at a mark.
	findGrown(path string, m Mark) error

	// walk visits the names after some name in a directory, and names gives all of a small one.
	walk(dir, after string, visit visitor) error
	names(dir string) ([]string, error)
	remove(path string) error
}

type growing interface {
	// add appends. What a failure leaves behind is replaced by the next call.
	add(data []byte) error
	mark() Mark
}

// Mark says how far a file has grown: on a disk by its size, and in a bucket by the number of its parts and the last one's name.
type Mark struct {
	Size  int64
	Parts int
	Last  string
}

// Dir is an archive's absolute path, or its URL in an object store. It is also a command-line flag.
type Dir string

// Set takes a path or URL as the user wrote it. The empty one means no archive.
func (d *Dir) Set(text string) (err error) {
	switch {
	case strings.HasPrefix(text, bucketScheme):
		text, err = completeURL(text)
	case strings.Contains(text, "://"):
		err = errors.New("an archive must be a directory, or s3://BUCKET/PATH")
	case text != "":
		text, err = filepath.Abs(text)
	}
	*d = Dir(text)
	return err
}

func (d *Dir) String() string { return string(*d) }

// Type implements pflag.Value.
func (d *Dir) Type() string { return "location" }

// InBucket reports whether the archive is in an object store.
func (d Dir) InBucket() bool { return strings.HasPrefix(string(d), bucketScheme) }

// CheckCredentials returns an error if this process lacks those that the archive needs.
func (d Dir) CheckCredentials() error {
	if !d.InBucket() {
		return nil
	}
	_, err := openBucket(d).client()
	return err
}

func (d Dir) store() store {
	if d.InBucket() {
		return openBucket(d)
	}
	return disk{}
}

func (d Dir) path(names ...string) string {
	root := string(d)
	if d.InBucket() {
		root, _, _ = strings.Cut(root, "?")
	}
	return strings.Join(append([]string{root}, names...), "/")
}

// Shard is one shard's part of an archive.
type Shard struct {
	store store
	dir   string
}

// Shard returns a shard's part.
func (d Dir) Shard(shard int) Shard { return Shard{d.store(), d.path(fmt.Sprint("shard-", shard))} }

func (s Shard) path(names ...string) string { return s.dir + "/" + strings.Join(names, "/") }
