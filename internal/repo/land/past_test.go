package land

import (
	"encoding/binary"
	"iter"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
)

// Each position lands one source, and leaves the branch at that level.
func TestLandingsReadEachEventOnceAndNoneFromBeforeTheirBases(t *testing.T) {
	idOf := func(kind byte, at wal.Position) (id git.ID) {
		id[0] = kind
		binary.BigEndian.PutUint32(id[1:], uint32(at))
		return id
	}
	reads := 0
	c := chronicle{branch: git.DefaultBranch, levelOf: func(id git.ID) (uint32, error) { return binary.BigEndian.Uint32(id[1:]), nil }}
	c.between = func(after, through wal.Position) iter.Seq2[wal.Event, error] {
		return func(yield func(wal.Event, error) bool) {
			for at := through; at > after; at-- {
				reads++
				u := wal.Update{Name: c.branch, Old: idOf('v', at-1), New: idOf('v', at)}
				if !yield(wal.Event{Position: at, Updates: []wal.Update{u}, Landed: []wal.Landed{{Source: idOf('s', at), New: u.New}}}, nil) {
					return
				}
			}
		}
	}
	l := newLine(walk.Ranked{}, maxSteps)
	for _, q := range []struct {
		now, base, source wal.Position
		reads             int
	}{
		{now: 9000, base: 8990, source: 8991, reads: 10},
		{now: 9000, base: 8995, source: 9999},
		{now: 9003, base: 8990, source: 9002, reads: 3},
		{now: 9004, base: 8980, source: 8985, reads: 11},
		{now: 9001, base: 8999, source: 9002, reads: 2}, // These two have older snapshots.
		{now: 8970, base: 8965, source: 8966, reads: 5},
		{now: 9004, base: 8980, source: 9004},
	} {
		reads, c.last = 0, q.now
		var want move
		if q.source <= q.now {
			want = move{idOf('v', q.source-1), idOf('v', q.source), q.source}
		}
		if got := must(l.lastLanding(t.Context(), c, idOf('s', q.source), uint32(q.base))); got != want || reads != q.reads {
			t.Errorf("%+v: got %v after %d reads; want %v", q, got, reads, want)
		}
	}
}
