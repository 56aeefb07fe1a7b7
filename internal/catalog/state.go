package catalog

import (
	"regexp"
	"slices"
	"strings"
)

// Code can change the state of its backend, which is neither the session's only one nor its own.

const stateHint = "Send that statement from the client. A function may use transaction-level advisory locks, NOTIFY and pg_notify."

// Setting is a setting that code may change, until the end of the transaction if Local.
// Name is empty if the words do not tell which setting it is, or for how long.
type Setting struct {
	Name  string
	Local bool
}

// AddSettings returns the union of two lists, and leaves both as they are.
func AddSettings(have, more []Setting) []Setting {
	for _, s := range more {
		if !slices.Contains(have, s) {
			have = append(slices.Clip(have), s)
		}
	}
	return have
}

// settingWords are the settings that SET knows by other words. The empty ones last no longer than their transaction anyway.
var settingWords = map[string]string{"time": "timezone", "schema": "search_path", "names": "client_encoding", "constraints": "", "transaction": ""}

var notifyLiteral = regexp.MustCompile(`(?i)^(e?'|\$\w*\$)\s*(notify|listen)\s`)

func (s *scanner) noteState(i int) {
	opens := (i == 0 || slices.Contains(statementOpeners, s.at(i-1))) && i+1 < len(s.words) && s.words[i+1].Name &&
		!slices.Contains([]string{"end", "else", "when", "is"}, s.at(i+1))
	switch text := s.at(i); {
	case s.words[i].Text == "set_config" && s.at(i+1) == "(":
		s.noteSetConfig(i + 2)
	case notifyLiteral.MatchString(text) && (s.at(i-1) == "execute" || s.at(i-3) == "execute"):
		s.keepsState = "runs NOTIFY or LISTEN through EXECUTE"
	case !opens:
	case text == "listen" || text == "unlisten":
		s.keepsState = "runs LISTEN or UNLISTEN"
	case text == "notify":
		s.notifies = append(s.notifies, i)
	case text == "set" || text == "reset":
		s.noteSet(i + 1)
	}
}

func (s *scanner) noteSet(i int) {
	setting := Setting{Local: s.at(i) == "local"}
	if (setting.Local || s.at(i) == "session") && i+1 < len(s.words) {
		i++
	}
	for setting.Name = s.words[i].Text; s.at(i+1) == "." && i+2 < len(s.words); i += 2 {
		setting.Name += "." + s.words[i+2].Text
	}
	name, special := settingWords[setting.Name]
	switch {
	case special && name == "":
		return
	case special:
		setting.Name = name
	case setting.Name == "all":
		setting.Name = ""
	}
	s.sets = AddSettings(s.sets, []Setting{{strings.ToLower(setting.Name), setting.Local}})
}

// noteSetConfig reads the arguments of set_config, which start at i.
func (s *scanner) noteSetConfig(i int) {
	var args [3]string
	for n, depth := 0, 0; i < len(s.words) && depth >= 0 && n < len(args); i++ {
		switch text := s.at(i); {
		case text == "," && depth == 0:
			n++
			continue
		case text == "(" || text == "[":
			depth++
		case text == ")" || text == "]":
			depth--
		}
		if depth >= 0 {
			args[n] += s.words[i].Text
		}
	}
	var setting Setting
	if name := plainString.FindStringSubmatch(args[0]); name != nil && slices.Contains([]string{"true", "false", "'t'", "'f'"}, args[2]) {
		setting = Setting{strings.ToLower(name[1]), strings.Contains(args[2], "t")}
	}
	s.sets = AddSettings(s.sets, []Setting{setting})
}

var plainString = regexp.MustCompile(`^'([\w.]+)'(::text)?$`)

// noteLocks looks for a session-level advisory lock that is taken and not released, or the reverse.
func (s *scanner) noteLocks() {
	calls := func(part string) bool {
		return slices.ContainsFunc(s.mentions, func(m mention) bool {
			return m.called && strings.HasPrefix(m.Name.Name, "pg_") && strings.Contains(m.Name.Name, part)
		})
	}
	if calls("_advisory_lock") != calls("_advisory_unlock") {
		s.keepsState = "takes or releases a session-level advisory lock"
	}
}
