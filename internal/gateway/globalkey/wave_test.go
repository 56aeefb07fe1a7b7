package globalkey

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A chore is written as its requests: b needs no snapshot, r only reads, l locks by a snapshot, and ! fails.
func TestChoresShareWavesAndFailInTheirOrder(t *testing.T) {
	for _, c := range []struct{ chores, waves, failed string }{
		{"bb b b", "b0b1b2 b0", ""},
		{"b r r", "b0 r1r2", ""},
		{"rl rl", "r0r1 l0 l1", ""},
		{"bbb! b! b", "b0b1b2 b0 b0", "0"},
		{"bb b! bb", "b0b1b2 b0", "1"},
	} {
		var waves []string
		checker := &Checker{Run: func(parts []txn.Statement) (answers [][]byte, _ error) {
			var wave string
			for _, part := range parts {
				wave, answers = wave+part.SQL, append(answers, []byte(part.SQL))
			}
			waves = append(waves, wave)
			return answers, nil
		}}
		var work []func() error
		for i, requests := range strings.Fields(c.chores) {
			work = append(work, func() error { return play(checker, string(rune('0'+i)), requests) })
		}
		failed := ""
		if err := checker.together(work); err != nil {
			failed = err.Error()
		}
		if !slices.Equal(waves, strings.Fields(c.waves)) || failed != c.failed {
			t.Errorf("%+v: the waves are %v, and the error is %q", c, waves, failed)
		}
	}
}

func play(c *Checker, name, requests string) error {
	for _, kind := range requests {
		if kind == '!' {
			return errors.New(name)
		}
		s := shardwire.Statement{SQL: string(kind) + name, Effect: shardwire.Writes}
		if kind == 'r' {
			s.Effect = shardwire.Reads
		}
		s.Access.Sight = shardwire.If(kind == 'b', shardwire.Blind)
		answers, err := c.Run([]txn.Statement{{Statement: s}})
		if err != nil {
			return err
		} else if len(answers) != 1 || string(answers[0]) != s.SQL {
			return errors.New("another's answer")
		}
	}
	return nil
}
