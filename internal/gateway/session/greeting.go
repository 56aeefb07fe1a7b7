package session

import (
	"encoding/binary"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/txid"
)

const greetingSetting = "sluice.greeting_id"

// chooseGreeting decides whether the greeting has an id, and returns the startup message's other settings.
// A pooler repeats one greeting to all its clients, and cannot be told from a driver, so that must be asked for.
func (s *session) chooseGreeting(startup login.Startup) (others []login.Setting, err error) {
	s.greeted = s.server.config.GreetingID
	for _, setting := range startup.Settings {
		if !strings.EqualFold(setting.Name, greetingSetting) {
			others = append(others, setting)
			continue
		}
		value, err := settings.Boolean(greetingSetting, setting.Value)
		if err != nil {
			return nil, err
		}
		s.greeted = value == "on"
	}
	return others, nil
}

// greet ends the login.
func (s *session) greet() error {
	if !s.greeted {
		s.reportedID = s.id
	}
	s.reportStatuses()
	s.reply('K', binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, s.key.PID), s.key.Secret)...)
	err := s.ready()
	s.repeatID()
	return err
}

// repeatID has every answer bring the id until it is used. A pooler keeps the answers to its own statements,
// such as the reset between two clients, so the first that a client gets may be a later one.
func (s *session) repeatID() { s.unheard = !s.greeted }

// resetID is for DISCARD ALL, after which a pooler gives the session to its next client. The last one may still hold
// the id, and those that follow it, so a new series begins. A pooler sends a Query message and waits for the answer.
// Whoever does not wait is the old client, who has noted or predicted the ids of what it has sent behind.
func (s *session) resetID() {
	s.repeatID()
	if s.greeted || s.handling != 'Q' || s.spent || len(s.reader.Unread()) > 0 || s.replay.behind() || s.inTxn {
		return
	}
	if s.stride == 0 {
		s.stride = random()
	}
	s.id = txid.ID{Key: s.id.NextSeries(s.stride), Issued: s.server.now()}
	s.attempts, s.renewed, s.refused = 0, false, nil
}
