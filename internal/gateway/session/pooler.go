package session

import (
	"context"
	"log/slog"
	"regexp"
	"time"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// pooler says whether the client is PgBouncer. That greets all of its own clients with the first id
// of its first session, so no outcome of that id is right for them all.
type pooler uint8

const (
	noPooler pooler = iota
	possiblePooler
	knownPooler
)

// A session waits markWait for its mark, which then goes on alone for markPatience.
const markWait, markPatience = time.Second, 10 * time.Minute

// poolersSettings is how PgBouncer spells the settings of a client that it gives the connection to.
var poolersSettings = regexp.MustCompile(`^SET (DateStyle|TimeZone|IntervalStyle|client_encoding|standard_conforming_strings|application_name)=E?'.*';$`)

// noticePooler looks at a Query for signs of PgBouncer. Drivers' pools reset connections too, so that counts only once the first id is over.
func (s *session) noticePooler(text string) {
	if s.pooler != possiblePooler {
		return
	}
	if reset := text == "DISCARD ALL" && !s.id.MayBeShared(); !reset && !poolersSettings.MatchString(text) {
		return
	}
	s.pooler = knownPooler
	// The mark's shard may be away, and the pooler's clients may need only others.
	waiting, marked := context.WithTimeout(s.env.Context, markWait)
	go func(srv *Server, mark txid.ID) {
		defer marked()
		if err := srv.commitMark(context.Background(), mark, markPatience); err != nil {
			slog.Warn("cannot record that a pooler shares an id", "error", err)
		}
	}(s.server, s.id.Sharing())
	<-waiting.Done()
}

// refuseShared fails if a pooler is known to have given id to its clients.
func (s *session) refuseShared(id txid.ID) error {
	if !id.MayBeShared() {
		return nil
	}
	if shared, err := s.server.config.Shards.IsRecorded(s.env.Context, id.Sharing(), id); !shared {
		return err
	}
	e := sqlerr.New("55000", "transaction id %s has no one outcome, since a pooler has greeted its clients with it", id)
	e.Hint = "Behind PgBouncer, send START TRANSACTION; ROLLBACK on a new connection before you note an id."
	return e
}
