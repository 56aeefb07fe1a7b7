package session

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// shortText is the longest statement that shards are told on the mere chance that its code calls current_query().
// Each call of now() there copies all that they were told.
const shortText = 8 << 10

// clientText is what current_query() gives: the whole of a Query message, or the text of a Parse.
type clientText struct {
	text string
	// used says that code is known to ask for it.
	used bool
	// procedural says that its running statement is CALL or DO.
	procedural bool
}

// speakFor makes p's text the one that shards are told.
func (w *workspace) speakFor(p *portal) {
	w.told = clientText{text: p.text, procedural: p.statement.plan.IsProcedural()}
}

// needsOwnText reports whether p cannot be sent along with the running statement.
func (s *session) needsOwnText(p *portal) bool {
	mayUse := p.statement.plan.TextUse() != plan.IgnoresText || len(s.env.Catalog.Temporary) > 0 // whose defaults are not known
	return mayUse && p.text != s.work.told.text
}

// Session returns what sluice.session_value reads on a shard.
func (h host) Session() string {
	values := map[string]string{"pid": strconv.Itoa(int(h.key.PID)), "attempt": strconv.Itoa(int(h.monitor.attempt))}
	for _, name := range routine.SessionSettings {
		values[name] = h.Setting(name)
	}
	for end, addr := range map[string]net.Addr{"client": h.client, "server": h.local} {
		if tcp, ok := addr.(*net.TCPAddr); ok {
			values[end+" address"], values[end+" port"] = tcp.IP.String(), strconv.Itoa(tcp.Port)
		}
	}
	if pid := h.locks.Backend(); pid != "" {
		values["lock keeper"] = pid
	}
	if h.work.told.procedural && !h.inBlock() {
		values["lone"] = "on"
	}
	if h.tx.position != 0 {
		values["feed position"] = h.tx.position.String()
	}
	for _, table := range h.env.Catalog.Temporary {
		values["temporary "+hex.EncodeToString([]byte(table.Name))] = "on"
	}
	aside := ""
	if told := h.work.told; len(told.text) <= shortText {
		values["query"] = told.text
	} else if told.used { // see pg_sluice.put_text_aside
		long := []byte(strings.ToValidUTF8(told.text, "\uFFFD"))
		digest := sha256.Sum256(long)
		values["query digest"], aside = hex.EncodeToString(digest[:]), "_"+hex.EncodeToString(long)+"_"
	}
	text, _ := json.Marshal(values) // strings always encode
	return hex.EncodeToString(text) + aside
}

// showAll returns the rows of SHOW ALL. That statement itself would give the backend's values.
func (s *session) showAll() (values [][]any, err error) {
	messages, err := s.collect("SELECT name, pg_catalog.current_setting(name), short_desc FROM pg_catalog.pg_settings", nil, nil)
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	for _, row := range rows {
		values = append(values, []any{string(row[0]), string(row[1]), string(row[2])})
	}
	return values, err
}
