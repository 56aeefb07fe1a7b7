// Package spool keeps gathered rows that are too many for parameters, in the form in which a shard's PostgreSQL will read them.
//
// Rows are divided into shares, and those are cut into blocks. A block has an array constant for each
// column. A shard gets its share, or all rows, as a file of blocks (package stash), and a step
// unnests them one block at a time. So nothing holds more than a few blocks in memory.
//
// A Spool is filled by one goroutine. After Finish, any number may read it.
package spool

import (
	"bytes"
	"io"
	"slices"

	"github.com/sluicedb/sluice/internal/stash"
)

// The blocks that are being filled take about openBytes together, but each has between minBlock and maxBlock.
const (
	openBytes          = 2 << 20
	minBlock, maxBlock = 16 << 10, 128 << 10
)

// Store holds the blocks.
type Store interface {
	io.ReaderAt
	Append([]byte) error
	Len() int64
}

// Spool is the rows of one step.
type Spool struct {
	store Store
	// elements has the name, in pg_catalog, of the type of each column's array. No value of another type than text needs quotes.
	elements  []string
	shares    []share
	blockSize int
	joined    []byte
}

type share struct {
	blocks []block
	rows   int64
	// open has the columns of the next block, without their closing braces.
	open [][]byte
}

// block is where one lies in the Store. Ends has the end of each column, from its start.
type block struct {
	start int64
	ends  []int
}

func (b block) size() int { return b.ends[len(b.ends)-1] }

// New returns an empty Spool with so many shares.
func New(store Store, elements []string, shares int) *Spool {
	return &Spool{store: store, elements: elements, shares: make([]share, shares), blockSize: min(max(openBytes/shares, minBlock), maxBlock)}
}

// Add appends a row, in text format, to a share.
func (s *Spool) Add(to int, row [][]byte) error {
	share, size := &s.shares[to], 0
	if share.open == nil {
		share.open = make([][]byte, len(s.elements))
	}
	for i, value := range row {
		column := append(share.open[i], ',')
		switch {
		case value == nil:
			column = append(column, "NULL"...)
		case s.elements[i] == "text":
			column = appendQuoted(column, value)
		default:
			column = append(column, value...)
		}
		share.open[i], size = column, size+len(column)
	}
	if share.rows++; size < s.blockSize {
		return nil
	}
	return s.seal(share)
}

func appendQuoted(b, value []byte) []byte {
	b = append(b, '"')
	if bytes.IndexByte(value, '"') < 0 && bytes.IndexByte(value, '\\') < 0 {
		return append(append(b, value...), '"')
	}
	for _, c := range value {
		if c == '"' || c == '\\' {
			b = append(b, '\\')
		}
		b = append(b, c)
	}
	return append(b, '"')
}

func (s *Spool) seal(share *share) error {
	sealed := block{start: s.store.Len(), ends: make([]int, len(share.open))}
	s.joined = s.joined[:0]
	for i, column := range share.open {
		column[0] = '{'
		s.joined = append(append(s.joined, column...), '}')
		if sealed.ends[i], share.open[i] = len(s.joined), column[:0]; cap(column) > 2*s.blockSize {
			share.open[i] = nil // or each share might keep the room for one huge value
		}
	}
	share.blocks = append(share.blocks, sealed)
	return s.store.Append(s.joined)
}

// Finish follows the last Add.
func (s *Spool) Finish() error {
	for i := range s.shares {
		share := &s.shares[i]
		if share.open != nil && len(share.open[0]) > 0 {
			if err := s.seal(share); err != nil {
				return err
			}
		}
		share.open = nil
	}
	s.joined = nil
	return nil
}

// File is some of a Spool's rows, for one or more shards.
type File struct {
	Name   stash.Name
	Rows   int64
	spool  *Spool
	blocks []block
}

// Share returns a new File with one share.
func (s *Spool) Share(i int) *File { return s.file(s.shares[i : i+1]) }

// All returns a new File with one share after another.
func (s *Spool) All() *File { return s.file(s.shares) }

func (s *Spool) file(shares []share) *File {
	f := &File{Name: stash.NewName(), spool: s}
	for _, share := range shares {
		f.Rows, f.blocks = f.Rows+share.rows, append(f.blocks, share.blocks...)
	}
	return f
}

// Each calls use with the file's bytes, in parts that are valid until it returns.
func (f *File) Each(use func([]byte) error) error {
	var part []byte
	for _, b := range f.blocks {
		part = slices.Grow(part[:0], b.size())[:b.size()]
		if _, err := f.spool.store.ReadAt(part, b.start); err != nil {
			return err
		}
		if err := use(part); err != nil {
			return err
		}
	}
	return nil
}
