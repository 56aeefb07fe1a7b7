package topology

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
)

// memory is a store for one goroutine, which calls beforeSwap before each write.
type memory struct {
	store.Store
	records    map[string]store.Record
	revision   int64
	mirror     *mirror
	beforeSwap func()
}

func (m *memory) Get(_ context.Context, key string) (store.Record, error) {
	record := m.records[key]
	record.Key = key
	return record, nil
}

func (m *memory) Swap(_ context.Context, next store.Record) (store.Record, bool, error) {
	if m.beforeSwap(); m.records[next.Key].Revision != next.Revision {
		return m.records[next.Key], false, nil
	}
	m.revision++
	next.Revision = m.revision
	m.records[next.Key] = next
	m.mirror.apply([]store.Record{next})
	return next, true, nil
}

// Whenever an old program starts during a raise, either it or the raise is refused, and never both.
func TestAnOldProgramStartsDuringARaise(t *testing.T) {
	const next = link.Version + 1
	for startsAt := range 3 {
		ctx, m := t.Context(), &memory{records: map[string]store.Record{}, beforeSwap: func() {}}
		s := NewServer(testLayout, m, func() []string { return nil }, link.NewMux())
		m.mirror = s.mirror
		_, err := s.putGateway(ctx, Gateway{Name: "g", Addr: "g:1", Version: next})
		if err = errors.Join(err, s.enter(ctx, "replaced:1")); err != nil {
			t.Fatal(err)
		}
		admitted, writes := false, 0
		m.beforeSwap = func() {
			if writes++; writes == startsAt+1 {
				_, _ = s.putGateway(ctx, Gateway{Name: "g", Addr: "g:1", Version: link.Version})
				level, _ := s.readLevel(ctx, struct{}{})
				admitted = level.Admit() == nil
			}
		}
		_, err = s.beginRaise(ctx, next)
		m.beforeSwap()
		if refused := err != nil && strings.Contains(err.Error(), "gateway g"); refused != admitted || admitted != (startsAt == 0) {
			t.Errorf("a gateway that started before write %d was admitted: %v, and the raise gave %v", startsAt, admitted, err)
		}
		want := Level{Current: next}
		if _, _ = s.endRaise(ctx, next); admitted {
			want.Current = link.Version
		}
		if got := s.Rollout().Level; got != want {
			t.Errorf("after a start before write %d the level is %+v, want %+v", startsAt, got, want)
		}
	}
}

func TestALevelThatCannotRollRisesOnceAllMetaNodesAreNew(t *testing.T) {
	ctx, m := t.Context(), &memory{records: map[string]store.Record{}, beforeSwap: func() {}}
	s := NewServer(testLayout, m, func() []string { return []string{"a:1", "b:1"} }, link.NewMux())
	m.mirror = s.mirror
	if _, err := store.Update(ctx, m, keyLevel, func(l *Level, _ int64) (bool, error) {
		l.Current = link.OldestVersion - 1
		return true, nil
	}); err != nil {
		t.Fatal(err)
	}
	for i, want := range []int{link.OldestVersion - 1, link.Version} {
		err := s.enter(ctx, s.metas()[i])
		if level, _ := s.readLevel(ctx, struct{}{}); level.Current != want || (err == nil) != (want == link.Version) || errors.As(err, new(Refusal)) {
			t.Errorf("meta node %d entered with %v, and left level %d", i, err, level.Current)
		}
	}
}
