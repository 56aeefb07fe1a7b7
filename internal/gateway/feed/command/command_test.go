package command

import (
	"reflect"
	"testing"
)

var spellings = map[string]*Command{
	`SELECT 'IDENTIFY_SYSTEM'`: nil,
	`IDENTIFY_SYSTEM;`:         {Verb: Identify},
	`CREATE_REPLICATION_SLOT "s" LOGICAL pgoutput (SNAPSHOT 'use', TWO_PHASE false)`: {Verb: Create, Slot: "s", Snapshot: Use},
	`CREATE_REPLICATION_SLOT S TEMPORARY LOGICAL "pgoutput" NOEXPORT_SNAPSHOT`:       {Verb: Create, Slot: "s", Temporary: true, Snapshot: Nothing},
	`DROP_REPLICATION_SLOT s WAIT`: {Verb: Drop, Slot: "s", Wait: true},
	`START_REPLICATION SLOT s LOGICAL 1/a ("proto_version" '1', publication_names '"It''s", B')`: {
		Verb: Start, Slot: "s", From: 1<<32 | 10, Publications: []string{"It's", "b"},
	},
}

func TestCommandsAreRead(t *testing.T) {
	for text, want := range spellings {
		if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v and %v", text, got, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range spellings {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse(text); err == nil && c != nil && c.Verb == Start && (c.Slot == "" || c.Publications == nil) {
			t.Errorf("got %+v", c)
		}
	})
}
