package etcd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
)

// This file reads the format of bbolt, etcd's database. bbolt's own readers trust their file: over a
// fault in it they can loop for ever, or panic in a goroutine of their own, where nobody can recover.

const (
	// headerSize is that of a page's header, of each element after it, and of a bucket's.
	headerSize           = 16
	branchPage, leafPage = 1, 2
	bucketElement        = 1
	boltMagic            = 0xED0CDAED
)

var native = binary.NativeEndian

type boltFile struct {
	pages    []byte
	pageSize uint64
	reached  map[uint64]bool
}

type boltVisitor func(flags uint32, key, value []byte) error

// walkBolt calls visit for each bucket, with no key, and then for its keys in order. It fails where bbolt would find its tree broken.
func walkBolt(file []byte, visit func(bucket string, key, value []byte) error) (err error) {
	defer func() {
		if fault := recover(); fault != nil { // any length or offset may point outside
			err = fmt.Errorf("%v", fault)
		}
	}()
	f, root, err := openBolt(file[:len(file):len(file)])
	if err != nil {
		return err
	}
	return f.walk(root, nil, nil, func(flags uint32, name, header []byte) error {
		bucket := string(name)
		if flags != bucketElement {
			return fmt.Errorf("%q is no bucket", bucket)
		}
		within := func(flags uint32, key, value []byte) error {
			if flags != 0 {
				return fmt.Errorf("%q has a bucket within it", bucket)
			}
			return visit(bucket, key, value)
		}
		if err := visit(bucket, nil, nil); err != nil {
			return err
		}
		if root := native.Uint64(header); root != 0 {
			return f.walk(root, nil, nil, within)
		}
		return f.walkPage(header[headerSize:], nil, nil, within)
	})
}

// openBolt goes by the later of the first two pages that passes its checksum, as bbolt does.
func openBolt(file []byte) (f boltFile, root uint64, err error) {
	pageSize, latest := uint64(os.Getpagesize()), uint64(0) //nolint:gosec // it is positive
	for i := range uint64(2) {
		meta := file[i*pageSize+headerSize:]
		sum := fnv.New64a()
		sum.Write(meta[:56])
		if txid := native.Uint64(meta[48:]); native.Uint32(meta) == boltMagic && sum.Sum64() == native.Uint64(meta[56:]) && txid >= latest {
			pageSize, latest, root = uint64(native.Uint32(meta[8:])), txid, native.Uint64(meta[16:])
			end := native.Uint64(meta[40:]) * pageSize
			f = boltFile{file[:end:end], pageSize, map[uint64]bool{0: true, 1: true}}
		}
	}
	if f.pages == nil {
		err = errors.New("it has no sound first page")
	}
	return f, root, err
}

// walk visits the tree under a page, whose keys must lie from low up to high. Nil is no limit.
func (f boltFile) walk(id uint64, low, high []byte, visit boltVisitor) error {
	header := f.pages[id*f.pageSize:][:headerSize]
	if native.Uint64(header) != id {
		return fmt.Errorf("page %d has another number", id)
	}
	end := id + 1 + uint64(native.Uint32(header[12:]))
	page := f.pages[id*f.pageSize : end*f.pageSize : end*f.pageSize]
	for ; id < end; id++ {
		if f.reached[id] {
			return fmt.Errorf("page %d is used twice", id)
		}
		f.reached[id] = true
	}
	return f.walkPage(page, low, high, visit)
}

func (f boltFile) walkPage(page, low, high []byte, visit boltVisitor) error {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) {
		return fmt.Errorf("a page is of kind %d, with %d keys", kind, count)
	}
	element := func(i int) []byte { return page[headerSize*(i+1):] }
	keyAt := func(i int) []byte {
		if kind == branchPage {
			return element(i)[native.Uint32(element(i)):][:native.Uint32(element(i)[4:])]
		}
		return element(i)[native.Uint32(element(i)[4:]):][:native.Uint32(element(i)[8:])]
	}
	for i := range count {
		e, key, next := element(i), keyAt(i), high
		if i+1 < count {
			next = keyAt(i + 1)
		}
		var err error
		switch {
		case len(key) == 0 || bytes.Compare(key, low) < 0 || next != nil && bytes.Compare(key, next) >= 0:
			err = errors.New("its keys are out of order")
		case kind == branchPage:
			err = f.walk(native.Uint64(e[8:]), key, next, visit)
		default:
			value, size := e[native.Uint32(e[4:]):][len(key):], native.Uint32(e[12:])
			err = visit(native.Uint32(e), key, value[:size:size])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
