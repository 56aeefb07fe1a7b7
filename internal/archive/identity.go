package archive

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
)

const identityFile = "identity"

// ErrNotBegun is wrapped by the error for a directory that no cluster has claimed.
var ErrNotBegun = errors.New("holds no archive")

// Claim begins a cluster's archive in an existing directory, unless that holds one already, and returns its identity.
// An archive from before there were identities gets one here.
func (d Dir) Claim(label Label) (identity string, err error) {
	label.Format = format
	text, _ := json.Marshal(label.stored())
	if err := d.createOnce(labelFile, text); err != nil {
		return "", err
	}
	if identity, err = d.Identify(label); !errors.Is(err, ErrNotBegun) {
		return identity, err
	}
	if err := d.createOnce(identityFile, []byte(rand.Text())); err != nil {
		return "", err
	}
	return d.Identify(label)
}

// createOnce writes a file unless it is there. Of two writers only one wins.
func (d Dir) createOnce(name string, text []byte) error {
	err := d.store().find(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.store().create(d.path(name), text)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// Identify returns what tells an archive from all others but its copies. It fails unless the archive is that cluster's.
func (d Dir) Identify(label Label) (identity string, err error) {
	label.Format = format
	found, err := d.Label()
	if err == nil && found != label {
		return "", d.Foreign()
	}
	var text []byte
	if err == nil {
		text, err = d.store().read(d.path(identityFile))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s %w", d, ErrNotBegun)
	}
	return string(text), err
}

// Prepare makes a claimed directory ready for one shard.
func (d Dir) Prepare(shard int) (Shard, error) {
	s := d.Shard(shard)
	return s, s.store.prepare(s.path(baseDir), s.path(walDir), d.path(pointsDir))
}

// Foreign is the error for an archive that another cluster has written.
func (d Dir) Foreign() error {
	return fmt.Errorf("%s is the archive of another cluster, or of another copy of this one: give this one an empty directory", d)
}
