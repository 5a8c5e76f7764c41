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
	m := newMachine(testRepo, wal.NewNonce(), func() wal.Format { return wal.NewestFormat }, func() bool { return false })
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
	w.took, w.err = writeTime, err
	return w
}

var emptyLog = Head{Index: new(wal.Index)}

func TestPushesThatArriveDuringASwapShareTheNext(t *testing.T) {
	s := newStory(t)
	s.on(s.arrives(newPush(100, nil), emptyLog), "swap")
	s.on(s.arrives(newPush(100, nil), Head{}), "")
	s.on(s.arrives(newProposal(), Head{}), "")
	s.on(s.swapEnds(nil), "publish look swap answer")
	s.on(s.swapEnds(nil), "publish look answer answer")
	s.on(s.arrives(newProposal(), Head{}), "swap")
}

func TestSwapThatLandedUnansweredIsAnsweredByTheRead(t *testing.T) {
	s := newStory(t)
	s.on(s.arrives(newProposal(), emptyLog), "swap")
	w := s.swapEnds(errStore)
	s.on(w, "readIndex")
	read := ends[*readIndex](s)
	read.head = w.head
	s.on(read, "look answer")
}

func TestNoSwapBeginsOrIsAnsweredWhileAMissIsJudged(t *testing.T) {
	for verdict, want := range map[error]string{nil: "publish look swap answer", wal.ErrHeld: "readIndex"} {
		s := newStory(t)
		s.on(s.arrives(newProposal(), emptyLog), "swap")
		s.on(s.arrives(newProposal(), Head{}), "")
		s.on(s.swapEnds(nil), "publish look swap answer")
		l := ends[*look](s)
		l.missed = l.files
		s.on(l, "judgement")
		s.on(s.arrives(newProposal(), Head{}), "")
		s.on(s.swapEnds(nil), "")
		j := ends[*judgement](s)
		j.err = verdict
		s.on(j, want)
	}
}

func TestEntryWithAFileIsCarriedAtOnce(t *testing.T) {
	s := newStory(t)
	pack := &wal.Pack{Link: bucket.NewLink(testRepo.NewKey(0, wal.KindPack), []byte("pack"))}
	s.on(s.arrives(proposalOf(wal.Entry{Push: &wal.Push{Pack: pack}}), emptyLog), "swap")
	s.on(s.swapEnds(nil), "publish look answer")
}

func TestWarnedCommitterMakesItsReadBeforeThePushArrives(t *testing.T) {
	quiet := Head{Index: emptyLog.Index.Next(), Version: "v"}
	quiet.Index.Carry(wal.NewRecord(0, []wal.Proposal{newProposal()}))
	s := newStory(t)
	s.on(warning{quiet.stored()}, "readCarried")
	s.on(warning{quiet.stored()}, "")
	s.on(ends[*readCarried](s), "")
	s.on(s.arrives(newProposal(), Head{}), "swap")
}

func TestWarnedCommitterReadsTheIndexForARecordThatIsMissing(t *testing.T) {
	quiet := Head{Index: emptyLog.Index.Next(), Version: "v"}
	quiet.Index.Carry(wal.NewRecord(0, []wal.Proposal{newProposal()}))
	s := newStory(t)
	s.on(warning{quiet.stored()}, "readCarried")
	s.on(s.arrives(newProposal(), Head{}), "")
	missed := ends[*readCarried](s)
	missed.err = bucket.ErrNotFound
	s.on(missed, "readIndex readCarried")
}

func TestBarrierIsWrittenBeforeTheSwapThatLinksIt(t *testing.T) {
	s := newStory(t)
	s.on(s.arrives(newProposal(), emptyLog), "swap")
	s.on(s.arrives(proposalOf(wal.Entry{Condemn: &wal.Condemn{}}), Head{}), "writeRecord")
	write := ends[*writeRecord](s)
	write.batch.record, _ = wal.NewRecord(0, write.proposals)
	s.on(write, "")
	s.on(s.swapEnds(nil), "publish look swap answer")
	if index := ends[*swap](s).index; index.Stored() != 2 || index.CarriedBytes() > 0 {
		t.Errorf("the index is durable up to %d and has %d bytes of records, want 2 and none", index.Stored(), index.CarriedBytes())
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
