// Package store is what the topology and the oracle need of durable,
// replicated storage: records that change only by compare-and-swap.
package store

import (
	"context"
	"encoding/json"
	"fmt"
)

// Record is a key's value. Revision rises with every write to the store, and
// is zero for a key that was never written. Keys are never deleted.
type Record struct {
	Key      string
	Value    []byte
	Revision int64
}

// Store is linearizable. A Swap that returns an error may still take effect.
type Store interface {
	Get(ctx context.Context, key string) (Record, error)
	// Swap writes next if its key is still at next.Revision, and returns the key's record either way.
	Swap(ctx context.Context, next Record) (current Record, swapped bool, err error)
	// Follow passes all records under prefix to apply, then each change in order, until it fails.
	Follow(ctx context.Context, prefix string, apply func([]Record)) error
	// Available reports whether this node believes that it is in touch with a quorum.
	Available() bool
}

// Decode reads a record's JSON. A key that was never written gives the zero value.
func Decode[T any](r Record) (value T, err error) {
	if r.Revision != 0 {
		if err = json.Unmarshal(r.Value, &value); err != nil {
			err = fmt.Errorf("record %s: %w", r.Key, err)
		}
	}
	return value, err
}

// With returns r holding value as JSON, to be passed to Swap.
func (r Record) With(value any) Record {
	r.Value, _ = json.Marshal(value) // records are plain structs
	return r
}

// Update has change edit a key's value, until the write meets no other. If
// change returns false or an error, nothing is written.
func Update[T any](ctx context.Context, s Store, key string, change func(value *T, revision int64) (bool, error)) (Record, error) {
	record, err := s.Get(ctx, key)
	for swapped := false; err == nil && !swapped; {
		value, decodeErr := Decode[T](record)
		if decodeErr != nil {
			return record, decodeErr
		}
		if write, err := change(&value, record.Revision); err != nil || !write {
			return record, err
		}
		record, swapped, err = s.Swap(ctx, record.With(value))
	}
	return record, err
}
