package commit

import (
	"math"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

func TestServerInACrowdWritesNoRecordForItsOwnPushes(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		s.warmUp()
		for _, c := range []struct{ peerless, forCrowd bool }{{true, true}, {true, false}, {false, true}} {
			s.peerless.Store(c.peerless)
			g := &gathering{ctx: w.Context(), known: w.head(), bytes: wal.MinStoredBytes, proposals: []wal.Proposal{newPush(wal.MinStoredBytes, nil)}}
			g.known.Index.ForCrowd = c.forCrowd
			p, _ := s.seal(testRepo, g)
			if wrote := p.stored != nil; wrote == (c.peerless && c.forCrowd) {
				w.Errorf("%+v: wrote a record: %v", c, wrote)
			}
		}
	})
}

func TestCrowdsCommitterYieldsUnlessItWinsSteadilyBetweenItsLosses(t *testing.T) {
	for wins, want := range map[int]reaction{2: yield, busyWins - 1: yield, busyWins: raceOn} {
		c := contest{step: &step{now: time.Unix(1e9, 0)}, writes: &estimate{writeTime}}
		var got reaction
		for range maxCrowdLosses + 1 {
			for range wins {
				c.won(true)
			}
			got = c.lost(true, true)
		}
		if got != want {
			t.Errorf("with %d empty swaps won before each loss: reaction %d, want %d", wins, got, want)
		}
	}
}

func TestRecordsAreSpacedForACrowdThatHasYetToAnnounce(t *testing.T) {
	for _, c := range []struct{ markers, writers, least, most int }{
		{markers: 25, writers: 24, least: 150, most: 300}, // the first tenth of a second of 300
		{markers: 2500, writers: 300, least: 300, most: 300},
		{markers: 2500, writers: 600, least: 600, most: 600},
		{markers: 25, writers: 10, least: 10, most: 10},
		{markers: 3, writers: 3, least: 3, most: 3},
	} {
		m := newMachine(testRepo, wal.NewNonce(), nil, nil)
		m.now, m.contest.wins, m.writes.time = time.Unix(1e9, 0), 1, 0
		var listed listMarkers
		for i := range c.markers {
			writer := wal.Nonce{byte(i % c.writers), byte(i % c.writers >> 8)}
			listed.markers = append(listed.markers, bucket.Info{Key: markerKey(testRepo, 1) + wal.NewNonce().String() + "-" + writer.String()})
		}
		listed.apply(m)
		if readers := int(math.Round(m.announcer.recordGap().Seconds() * crowdReadsPerSecond)); readers < c.least || readers > c.most {
			t.Errorf("%+v: records are spaced for %d readers", c, readers)
		}
	}
}
