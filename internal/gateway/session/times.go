package session

import (
	"cmp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// spellTimes puts their text in place of the times among rows that the session makes, and says in which formats they are carried.
// The views must work while no shard does, so the usual style needs none. For any other a shard converts them from binary.
func (s *session) spellTimes(p *portal, values [][]any) {
	var zone *time.Location
	for i, column := range columns(p.statement.row) {
		if column.DataTypeOID != pgtype.TimestamptzOID || p.formats.Binary(i) {
			continue
		}
		if zone = cmp.Or(zone, s.zone()); zone == nil {
			p.carried, p.settings = s.unspelled(p, p.formats), s.settings.Current
			return
		}
		for _, record := range values {
			if at, ok := record[i].(time.Time); ok {
				record[i] = strings.TrimSuffix(at.In(zone).Format("2006-01-02 15:04:05.999999-07:00"), ":00")
			}
		}
	}
}

// zone returns the session's time zone, if the gateway knows it and times are spelled in the ISO style.
func (s *session) zone() *time.Location {
	name, _ := s.known(s.settings.Current, "timezone")
	if zone, err := time.LoadLocation(name); err == nil && s.spellsExactly() {
		return zone
	}
	return nil
}
