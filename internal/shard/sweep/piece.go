package sweep

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/shardkey"
)

// finding counts the strays in some pages, and those of them that a statement changed before they could be deleted.
type finding struct{ strays, escaped int64 }

// sweepPiece waits for as long as a lock is in its way.
func (r *run) sweepPiece(ctx context.Context, piece span) (found finding, err error) {
	const lockNotAvailable = "55P03"
	for {
		err = pgx.BeginFunc(ctx, r.backends, func(tx pgx.Tx) (err error) {
			found, err = r.deleteStrays(ctx, tx, piece)
			return err
		})
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != lockNotAvailable {
			return found, err
		}
	}
}

func (r *run) deleteStrays(ctx context.Context, tx pgx.Tx, piece span) (finding, error) {
	var places, keys []byte
	var listing pgx.Batch
	// The cursor's snapshot keeps vacuum from giving a listed place to another row.
	listing.Queue("DECLARE pin CURSOR FOR SELECT")
	listing.Queue("SELECT * FROM sluice.list_keys($1, $2, $3, $4)", piece.file.Table, piece.file.Number, piece.first, piece.beyond).
		QueryRow(func(row pgx.Row) error { return row.Scan(&places, &keys) })
	if err := tx.SendBatch(ctx, &listing).Close(); err != nil {
		return finding{}, err
	}
	strays, err := choose(places, keys, func(hash uint64) bool { return !piece.file.Keyed || r.isStray(hash) })
	if err != nil || len(strays) == 0 {
		return finding{}, err
	}
	var deleted int64
	err = tx.QueryRow(ctx, "SELECT sluice.delete_strays($1, $2::tid[])", piece.file.Table, pgtype.FlatArray[pgtype.TID](strays)).Scan(&deleted)
	return finding{int64(len(strays)), int64(len(strays)) - deleted}, err
}

var errListing = errors.New("a listing of rows has not as many keys as places")

// choose reads what sluice.list_keys returns.
func choose(places, keys []byte, isStray func(hash uint64) bool) (strays []pgtype.TID, _ error) {
	const placeSize = 6
	for ; len(places) >= placeSize; places = places[placeSize:] {
		key, rest, ok := bytes.Cut(keys, []byte{0})
		if keys = rest; !ok {
			return nil, errListing
		}
		if isStray(hashOf(key)) {
			strays = append(strays, pgtype.TID{BlockNumber: binary.BigEndian.Uint32(places), OffsetNumber: binary.BigEndian.Uint16(places[4:]), Valid: true})
		}
	}
	if len(places) > 0 || len(keys) > 0 {
		return nil, errListing
	}
	return strays, nil
}

// hashOf takes one key of a listing. No text begins with either mark, since UTF-8 has no such bytes.
func hashOf(key []byte) uint64 {
	const null, hashed = "\xff", 0xfe
	if string(key) == null {
		return shardkey.NullHash
	} else if len(key) > 0 && key[0] == hashed {
		if hash, err := strconv.ParseUint(string(key[1:]), 16, 64); err == nil {
			return hash
		}
	}
	return shardkey.Sum(key)
}
