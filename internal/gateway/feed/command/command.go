// Package command reads the commands of PostgreSQL's replication protocol.
package command

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/wal"
)

// Verb is a command's first word.
type Verb string

// The commands that a gateway answers.
const (
	Identify Verb = "IDENTIFY_SYSTEM"
	Create   Verb = "CREATE_REPLICATION_SLOT"
	Drop     Verb = "DROP_REPLICATION_SLOT"
	Start    Verb = "START_REPLICATION"
)

var others = []Verb{"BASE_BACKUP", "TIMELINE_HISTORY", "READ_REPLICATION_SLOT", "ALTER_REPLICATION_SLOT", "UPLOAD_MANIFEST"}

// Snapshot says what becomes of a new slot's.
type Snapshot string

// These are the option's values.
const (
	Export  Snapshot = "export"
	Use     Snapshot = "use"
	Nothing Snapshot = "nothing"
)

// Command is one of them, with what applies to it.
type Command struct {
	Verb            Verb
	Slot            string
	Temporary, Wait bool
	Snapshot        Snapshot
	From            wal.LSN
	Publications    []string
}

// Parse returns nil for text that is SQL.
func Parse(text string) (*Command, error) {
	w := split(text)
	c := &Command{Verb: Verb(strings.ToUpper(w.peek()))}
	var err error
	switch w.next(); c.Verb {
	case Identify:
	case Create:
		err = c.create(w)
	case Drop:
		c.Slot, c.Wait = w.name(), w.take("wait")
	case Start:
		err = c.start(w)
	default:
		if slices.Contains(others, c.Verb) {
			return nil, physical(string(c.Verb))
		}
		return nil, nil
	}
	if w.take(";"); err == nil && (w.failed || w.peek() != "") {
		err = sqlerr.New("42601", "syntax error in %s", c.Verb)
	}
	return c, err
}

func physical(what string) error {
	return sqlerr.Unsupported("Use a logical slot with pgoutput.", "%s is not supported", what)
}

func (c *Command) create(w *words) error {
	c.Slot, c.Temporary, c.Snapshot = w.name(), w.take("temporary"), Export
	if !w.take("logical") {
		return physical("a physical slot")
	}
	plugin, options := w.name(), w.options()
	for w.peek() != "" && w.peek() != ";" { // the form before PostgreSQL 15
		word := w.name()
		if snapshot, ok := map[string]Snapshot{"export_snapshot": Export, "use_snapshot": Use, "noexport_snapshot": Nothing}[word]; ok {
			options = append(options, option{"snapshot", string(snapshot)})
		} else {
			options = append(options, option{word, "true"})
		}
	}
	for _, o := range options {
		switch {
		case o.name == "snapshot" && slices.Contains([]Snapshot{Export, Use, Nothing}, Snapshot(o.value)):
			c.Snapshot = Snapshot(o.value)
		case o.name == "failover": // every slot outlasts one
		case o.name == "two_phase" && o.isOff():
		default:
			return o.refusal()
		}
	}
	if plugin != "pgoutput" {
		return sqlerr.Unsupported("Use pgoutput.", `the output plugin "%s" is not supported`, plugin)
	}
	return nil
}

func (c *Command) start(w *words) (err error) {
	if w.take("slot") {
		c.Slot = w.name()
	}
	if c.Slot == "" || !w.take("logical") {
		return physical("physical replication")
	}
	c.From, err = wal.ParseLSN(strings.ToUpper(w.next()))
	w.failed = w.failed || err != nil
	for _, o := range w.options() {
		switch {
		case o.name == "publication_names":
			c.Publications, err = names(o.value)
		case o.name == "proto_version" && slices.Contains([]string{"1", "2", "3", "4"}, o.value):
		case o.name == "streaming", o.name == "messages", o.name == "origin": // there is never anything to stream early, or to leave out
		case (o.name == "binary" || o.name == "two_phase") && o.isOff():
		default:
			err = o.refusal()
		}
		if err != nil && !w.failed {
			return err
		}
	}
	if c.Publications == nil && !w.failed {
		return sqlerr.New("22023", "publication_names parameter missing")
	}
	return nil
}

type option struct{ name, value string }

func (o option) isOff() bool {
	return slices.Contains([]string{"false", "off", "0"}, strings.ToLower(o.value))
}

func (o option) refusal() error {
	return sqlerr.Unsupported("Leave it out.", `the option "%s" is not supported with the value "%s"`, o.name, o.value)
}
