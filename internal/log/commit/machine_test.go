package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A story steps a machine by hand, with no store and no clock.
type story struct {
	t *testing.T
	*machine
	clock time.Time
	calls []call
}

func newStory(t *testing.T) *story {
	m := newMachine(testRepo, wal.NewNonce(), func() wal.Format { return wal.Format5 }, func() bool { return false })
	return &story{t: t, machine: m, clock: time.Unix(1e9, 0)}
}

// on fails unless an event leads to just those actions. Listings of markers are left out, and never end.
func (s *story) on(e event, want string) {
	s.t.Helper()
	s.clock = s.clock.Add(time.Millisecond)
	actions, _ := s.Step(e, s.clock)
	var got []string
	for _, a := range actions {
		if started, ok := a.(*start); ok {
			a = started.call
			s.calls = append(s.calls, started.call)
		}
		if _, name, _ := strings.Cut(fmt.Sprintf("%T", a), "."); name != "listMarkers" {
			got = append(got, name)
		}
	}
	if strings.Join(got, " ") != want {
		s.t.Fatalf("%T led to %v, want %q", e, got, want)
	}
}

func (s *story) arrives(p wal.Proposal, known Head) arrival {
	return arrival{[]*request{{proposal: p, ctx: s.t.Context(), done: make(chan result, 1)}}, known}
}

// ends returns the oldest call of a kind, for the story to set its results.
func ends[C call](s *story) C {
	i := slices.IndexFunc(s.calls, func(c call) bool {
		_, ok := c.(C)
		return ok
	})
	c := s.calls[i].(C)
	s.calls = slices.Delete(s.calls, i, i+1)
	return c
}

func (s *story) swapEnds(err error) *swap {
	w := ends[*swap](s)
	w.head = Head{Index: w.index, Version: bucket.Version(w.index.Nonce.String())}
	w.write.Nonce = wal.NewWriteNonce()
	w.took, w.err = writeTime, err
	return w
}

var emptyLog = Head{Index: new(wal.Index)}

func TestPushesThatArriveDuringASwapShareTheNext(t *testing.T) {
	s := newStory(t)
	s.on(s.arrives(newPush(100, nil), emptyLog), "swap")
	s.on(s.arrives(newPush(100, nil), Head{}), "")
	s.on(s.arrives(newProposal(), Head{}), "")
	s.on(s.swapEnds(nil), "publish swap answer")
	s.on(s.swapEnds(nil), "publish answer answer")
	s.on(s.arrives(newProposal(), Head{}), "readRecords swap")
}

func TestSwapThatLandedUnansweredIsAnsweredByTheRead(t *testing.T) {
	s := newStory(t)
	s.on(s.arrives(newProposal(), emptyLog), "swap")
	w := s.swapEnds(errStore)
	s.on(w, "readIndex")
	read := ends[*readIndex](s)
	read.head = w.head
	s.on(read, "answer")
}

func TestEntryWithAFileIsCarriedOnceThatIsSettled(t *testing.T) {
	s := newStory(t)
	pack := &wal.Pack{Link: bucket.NewLink(testRepo.NewKey(0, wal.KindPack), []byte("pack"))}
	s.on(s.arrives(proposalOf(wal.Entry{Push: &wal.Push{Pack: pack}}), emptyLog), "readTags")
	s.on(&readTags{request: ends[*readTags](s).request, found: make([]finding, 1)}, "swap")
	s.on(s.swapEnds(nil), "readFiles")
	read := ends[*readFiles](s)
	read.found = [][]finding{{{}}}
	s.on(read, "swap")
	s.on(s.swapEnds(nil), "publish answer")
}

func TestPackWithATagIsReadOnlyOnceAndMustHaveIt(t *testing.T) {
	for found, swaps := range map[bucket.Tag]int{"ours": 1, "a twin's": 2} {
		s := newStory(t)
		pack := &wal.Pack{Link: bucket.NewLink(testRepo.NewKey(0, wal.KindPack), []byte("pack"))}
		s.on(s.arrives(proposalOf(wal.Entry{Push: &wal.Push{Pack: pack, PackTag: "ours"}}), emptyLog), "swap")
		for range swaps {
			s.on(s.swapEnds(nil), "readFiles")
			read := ends[*readFiles](s)
			read.found = [][]finding{{{write: wal.Write{Tag: found}}}}
			s.on(read, "swap")
		}
		s.on(s.swapEnds(nil), "publish answer")
	}
}

func TestWarnedCommitterMakesItsReadsBeforeThePushArrives(t *testing.T) {
	quiet := Head{Index: emptyLog.Index.Next(), Version: "v"}
	quiet.Index.Carry(wal.NewRecord(0, []wal.Proposal{newProposal()}))
	s := newStory(t)
	s.on(warning{quiet.stored()}, "readIndex readRecords")
	s.on(warning{quiet.stored()}, "")
	read := ends[*readIndex](s)
	read.head = quiet
	s.on(read, "")
	s.on(ends[*readRecords](s), "")
	s.on(s.arrives(newProposal(), Head{}), "swap")
}

func TestRecordIsLetGoOnlyForTheNamedWriteAndInTheSameLineage(t *testing.T) {
	named := wal.Write{Nonce: wal.NewWriteNonce(), Tag: "first"}
	for name, c := range map[string]struct {
		named        *wal.Write
		found        wal.Write
		rival, letGo bool
	}{
		"the same write":    {&named, named, false, true},
		"with no tag":       {&named, wal.Write{Nonce: named.Nonce}, false, true},
		"another attempt":   {&named, wal.Write{Nonce: named.Nonce, Tag: "second"}, false, false},
		"another write":     {&named, wal.Write{Nonce: wal.NewWriteNonce()}, false, false},
		"none was named":    {nil, named, false, false},
		"a rival's version": {&named, named, true, false},
	} {
		s, head := newSettler(), Head{Index: emptyLog.Index.Next(), Version: "v"}
		head.Index.Keep(wal.NewRecord(0, []wal.Proposal{newProposal()}))
		head.Index.Unsettled[0].Write = c.named
		check := s.dueRecords(head)[0]
		check.write = c.found
		s.checked(check, s.lineage)
		if c.rival {
			s.breakLineage()
		}
		next := head.Index.Next()
		s.update(next)
		if (len(next.Unsettled) == 0) != c.letGo {
			t.Errorf("%s: the next index has %+v, want it let go: %v", name, next.Unsettled, c.letGo)
		}
	}
}

func TestBarrierWaitsUntilTheRecordsBeforeItAreSettled(t *testing.T) {
	earlier, data := wal.NewRecord(0, []wal.Proposal{newProposal()})
	closing, _ := wal.NewRecord(0, []wal.Proposal{proposalOf(wal.Entry{Condemn: &wal.Condemn{}})})
	a := attempt{index: emptyLog.Index.Next()}
	a.index.Keep(earlier, data)
	b := batcher{written: []*batch{{record: closing, barrier: 1}}}
	for want := range 2 {
		b.link(&a, func(*fileSet) bool { return true }, true)
		if len(a.batches) != want {
			t.Fatalf("%d records were linked after %d unsettled ones", len(a.batches), len(a.index.Unsettled))
		}
		a.index.LetGo(earlier.Nonce)
	}
}

func TestOnlyAChosenCommitterRacesOn(t *testing.T) {
	for from, want := range map[origin][]reaction{local: {yield}, forwarded: {raceOn, announceAndRace, raceOn, raceOn, yield}} {
		c := contest{step: &step{now: time.Unix(1e9, 0)}, writes: &estimate{writeTime}}
		c.arrived(from, true)
		for i := range want {
			if got := c.lost(false, false); got != want[i] {
				t.Errorf("loss %d after a request of origin %d: reaction %d, want %d", i+1, from, got, want[i])
			}
		}
	}
}

func TestCommitterThatWinsOnlySwapsThatLinkNothingYields(t *testing.T) {
	for empty, want := range map[bool]reaction{true: yield, false: raceOn} {
		c := contest{step: &step{now: time.Unix(1e9, 0)}, writes: &estimate{writeTime}}
		var got reaction
		for range maxCrowdLosses + 1 {
			c.won(empty)
			got = c.lost(true, true)
		}
		if got != want {
			t.Errorf("after wins and losses in turn, with empty swaps %v: reaction %d, want %d", empty, got, want)
		}
	}
}

func TestOnlyALogOfSmallRecordsPausesForTheirReadBack(t *testing.T) {
	for entries, want := range map[int]bool{manyEntries - 1: true, manyEntries: false} {
		s := newStory(t)
		s.now, s.head = s.clock, Head{Index: emptyLog.Index.Next(), Version: "v"}
		for range paceRecords {
			s.head.Index.Keep(wal.NewRecord(0, slices.Repeat([]wal.Proposal{newProposal()}, entries)))
			s.contest.won(false)
		}
		s.head.Index.Unsettled[0].Write = new(wal.Write)
		s.readBackRecords()
		if got := s.awaitsReadBack(); got != want {
			t.Errorf("after records of %d entries the next swap waits: %v, want %v", entries, got, want)
		}
	}
}
