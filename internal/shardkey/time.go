package shardkey

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

const (
	// epoch is 2000-01-01, from which PostgreSQL counts, in Unix seconds.
	epoch     = 946684800
	dayMicros = 86400_000_000
	// The years 1 to 9999, in days from epoch. PostgreSQL evaluates keys outside them.
	firstDay, lastDay = -730119, 2921939
)

func (t Type) time(buf []byte, v Value) ([]byte, bool) {
	micros, ok := readTime(v)
	if !ok {
		return nil, false
	}
	if t.OID == pgtype.DateOID {
		micros -= (micros%dayMicros + dayMicros) % dayMicros
	} else if t.Modifier >= 0 && t.Modifier < 6 {
		micros = roundTime(micros, t.Modifier)
	}
	if micros < firstDay*dayMicros || micros >= (lastDay+1)*dayMicros {
		return nil, false
	}
	at := time.UnixMicro(micros + epoch*1e6).UTC()
	if micros%dayMicros == 0 {
		return at.AppendFormat(buf, time.DateOnly), true
	}
	return at.AppendFormat(buf, "2006-01-02 15:04:05.999999"), true
}

// roundTime keeps so many decimals of a second, with halves going away from epoch.
func roundTime(micros int64, decimals int32) int64 {
	unit := int64(1)
	for range 6 - decimals {
		unit *= 10
	}
	if micros < 0 {
		return (micros - unit/2) / unit * unit
	}
	return (micros + unit/2) / unit * unit
}

// readTime returns v in microseconds from epoch.
func readTime(v Value) (micros int64, ok bool) {
	switch {
	case !v.Binary:
		return parseTime(bytes.Trim(v.Data, " "), v.OID)
	case v.OID == pgtype.DateOID && len(v.Data) == 4:
		days := int64(int32(binary.BigEndian.Uint32(v.Data)))
		return days * dayMicros, firstDay <= days && days <= lastDay
	case v.OID != pgtype.DateOID && len(v.Data) == 8:
		micros = int64(binary.BigEndian.Uint64(v.Data))
		return micros, firstDay <= micros/dayMicros && micros/dayMicros <= lastDay
	}
	return 0, false
}

// parseTime reads ISO 8601, which means the same under every DateStyle. A
// timestamptz without an offset depends on TimeZone, and is declined.
func parseTime(s []byte, oid uint32) (micros int64, ok bool) {
	if len(s) < len(time.DateOnly) {
		return 0, false
	}
	day, err := time.Parse(time.DateOnly, string(s[:len(time.DateOnly)]))
	if err != nil || day.Year() < 1 || !isDigit(s[0]) {
		return 0, false
	}
	micros = (day.Unix() - epoch) * 1e6
	if s = s[len(time.DateOnly):]; len(s) == 0 {
		return micros, oid != pgtype.TimestamptzOID
	}
	if s[0] != ' ' && s[0] != 'T' {
		return 0, false
	}
	clock, s, ok := parseClock(s[1:])
	if !ok {
		return 0, false
	}
	offset, ok := parseOffset(s)
	switch oid {
	case pgtype.DateOID:
		return micros, ok || len(s) == 0
	case pgtype.TimestampOID:
		return micros + clock, ok || len(s) == 0
	}
	return micros + clock - offset, ok
}

// parseClock reads HH:MM:SS with up to six decimals.
func parseClock(s []byte) (micros int64, rest []byte, ok bool) {
	if len(s) < 8 || s[2] != ':' || s[5] != ':' {
		return 0, nil, false
	}
	hour, minute, second := twoDigits(s), twoDigits(s[3:]), twoDigits(s[6:])
	if hour > 23 || minute > 59 || second > 59 {
		return 0, nil, false
	}
	micros, rest = ((hour*60+minute)*60+second)*1e6, s[8:]
	if len(rest) == 0 || rest[0] != '.' {
		return micros, rest, true
	}
	fraction, rest := cutDigits(rest[1:])
	unit := int64(1e6)
	for _, c := range fraction {
		unit /= 10
		micros += int64(c-'0') * unit
	}
	return micros, rest, len(fraction) >= 1 && len(fraction) <= 6
}

// parseOffset reads Z, or a sign and HH or HH:MM.
func parseOffset(s []byte) (micros int64, ok bool) {
	if string(s) == "Z" {
		return 0, true
	}
	var minute int64
	if len(s) == 6 && s[3] == ':' {
		minute = twoDigits(s[4:])
	} else if len(s) != 3 {
		return 0, false
	}
	hour := twoDigits(s[1:])
	micros = (hour*60 + minute) * 60e6
	if s[0] == '-' {
		micros = -micros
	}
	return micros, (s[0] == '+' || s[0] == '-') && hour <= 15 && minute <= 59
}

// twoDigits returns 100 if s does not start with two digits.
func twoDigits(s []byte) int64 {
	if !isDigit(s[0]) || !isDigit(s[1]) {
		return 100
	}
	return int64(s[0]-'0')*10 + int64(s[1]-'0')
}
