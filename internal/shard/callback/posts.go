package callback

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// maxSites is how many sites of posts a Line remembers.
const maxSites = 64

// site is the Call that some posts have in common, with the number of their values.
type site struct {
	encoded []byte
	width   int
}

func isPost(m pgwire.Message) bool { return m.Type() == 'N' && isFrom(m, "post") }

// isFrom reports whether one of the machinery's functions has raised a notice. No role can make a function in that
// schema, or give a notice its context. A backend spells the name once, and in quotes if its first caller had quote_all_identifiers.
func isFrom(m pgwire.Message, function string) bool {
	return bytes.Contains(m, []byte("\x00W"+machinery+function+"(")) || bytes.Contains(m, []byte("\x00W"+quotedMachinery+`"`+function+`"(`))
}

// keepPost turns a notice of pg_sluice.post into a shardwire.Post.
func (l *Line) keepPost(m pgwire.Message) error {
	notice := sqlerr.Decode(m.Body())
	at, known := l.sites[notice.Detail]
	if !known {
		if at, known = readSite(notice.Detail); l.sites == nil || len(l.sites) == maxSites {
			l.sites = map[string]site{}
		}
		l.sites[notice.Detail] = at
	}
	values, spelled := sqltext.CutRecord(notice.Message, at.width)
	row, err := strconv.Atoi(notice.Hint)
	if !known || !spelled || err != nil { // code has posted with arguments of its own making
		return l.abandon(errOutOfStep)
	}
	l.out = shardwire.Post{Site: at.encoded, Row: row, Values: values}.Append(l.out)
	return nil
}

// readSite takes what sluice.post makes of its arguments.
func readSite(text string) (_ site, ok bool) {
	if text == "" {
		return site{width: 2}, true
	}
	fields, ok := sqltext.CutRecord(text, 6)
	if !ok {
		return site{}, false
	}
	call := shardwire.Call{Role: string(fields[0]), Want: "count", InTrigger: true}
	var declarations, settings []pgtype.Text
	types := pgtype.NewMap()
	for i, target := range []any{&call.Triggers, &call.Types, &declarations, &settings} {
		oid := []uint32{pgtype.Int4OID, pgtype.OIDArrayOID, pgtype.TextArrayOID, pgtype.TextArrayOID}[i]
		ok = ok && types.Scan(oid, pgtype.TextFormatCode, fields[2+i], target) == nil
	}
	call.SQL, call.Settings = withDeclarations(string(fields[1]), texts(declarations)), texts(settings)
	encoded, err := json.Marshal(call)
	return site{encoded, len(call.Types)}, ok && err == nil
}

// texts takes NULL for empty.
func texts(values []pgtype.Text) (all []string) {
	for _, v := range values {
		all = append(all, v.String)
	}
	return all
}
