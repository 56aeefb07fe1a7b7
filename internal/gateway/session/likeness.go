package session

import (
	"bytes"
	"math/big"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
)

// likeness says whether a client meant the same by two things. That of a whole is the greatest of its parts'.
type likeness int

const (
	same likeness = iota
	unsure
	different
)

func sameIf(equal bool) likeness {
	if equal {
		return same
	}
	return different
}

// maxNumberBytes bounds the numbers that are compared.
const maxNumberBytes = 100

var (
	stringTypes = []uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID}
	numberTypes = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID}
)

func isInteger(oid uint32) bool {
	return oid == pgtype.Int2OID || oid == pgtype.Int4OID || oid == pgtype.Int8OID
}

// parameter is a value as a driver has spelled it for a type. It spells it anew if it learns another.
type parameter struct {
	oid    uint32
	format int16
	value  []byte
}

func (p parameter) compare(q parameter) likeness {
	equal := bytes.Equal(p.value, q.value)
	switch {
	case p.value == nil || q.value == nil:
		return sameIf(p.value == nil && q.value == nil)
	case p.oid == q.oid && p.format == q.format, slices.Contains(stringTypes, p.oid) && slices.Contains(stringTypes, q.oid):
		return sameIf(equal)
	case equal && p.format == 0 && q.format == 0:
		return same
	}
	a, b := p.number(), q.number()
	if a == nil || b == nil {
		return unsure
	}
	// The driver has rounded the value to fit each type.
	switch types, gap := []uint32{p.oid, q.oid}, new(big.Float); {
	case a.IsInf() || b.IsInf():
	case a.IsInt() != b.IsInt() && slices.ContainsFunc(types, isInteger) && gap.Abs(gap.Sub(a, b)).Cmp(big.NewFloat(1)) < 0:
		return unsure
	case slices.Contains(types, pgtype.Float4OID):
		a, b = a.SetPrec(24), b.SetPrec(24)
	case slices.Contains(types, pgtype.Float8OID):
		a, b = a.SetPrec(53), b.SetPrec(53)
	}
	return sameIf(a.Cmp(b) == 0)
}

// number returns nil unless the parameter is one, or a string that spells one.
func (p parameter) number() *big.Float {
	isText := slices.Contains(stringTypes, p.oid)
	if !isText && !slices.Contains(numberTypes, p.oid) || len(p.value) > maxNumberBytes {
		return nil
	}
	text := string(p.value)
	if !isText && p.format != 0 && pgtype.NewMap().Scan(p.oid, p.format, p.value, &text) != nil {
		return nil
	}
	if _, err := strconv.ParseFloat(text, 64); err != nil { // which also bounds the exponent
		return nil
	}
	n, _ := new(big.Float).SetPrec(2048).SetString(text)
	return n
}
