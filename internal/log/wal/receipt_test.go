package wal

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
)

// A keyStory logs entries under numbered keys.
type keyStory struct {
	story
	keys uint32
}

func onceFor(n uint32, accounts ...Account) Once {
	once := Once{Accounts: accounts}
	binary.BigEndian.PutUint32(once.Key[:], n)
	return once
}

var largeRefusal = make([]byte, maxReceiptBytes/512/refusalWeight)

// refuse logs a large refusal under a new key, so that a few hundred fill the room.
func (k *keyStory) refuse(accounts ...Account) Code {
	k.keys++
	e := k.prepared(Entry{Refuse: &Refuse{Once: onceFor(k.keys, accounts...), Answer: largeRefusal}})
	return must(k.Apply(e)).Code
}

func keyedPush(once Once, u Update) Entry {
	return Entry{Push: &Push{Once: &once, Updates: []Update{u}}}
}

func TestFloodOfKeysHarmsOnlyItsSender(t *testing.T) {
	const platform, root, agent, bot = 1, 2, 3, 4
	k := &keyStory{story: newStory(t)}
	k.log(Entry{Create: &Create{}}, Accepted)
	first := keyedPush(onceFor(0, bot), set("refs/heads/main", none, valueA))
	k.log(first, Accepted)

	// The agent mints a token for each key.
	for k.refuse(platform, root, agent, Account(1000+k.keys)) == Accepted {
	}
	if k.receipts.bytes > maxReceiptBytes/4 {
		t.Errorf("one agent holds %d bytes", k.receipts.bytes)
	}
	if text := int(k.keys-1) * len(largeRefusal); text > 16<<20 {
		t.Errorf("one agent keeps %d bytes of refusals on the heap", text)
	}
	k.log(first, Repeated)
	for name, accounts := range map[string][]Account{"a sibling": {platform, root, 5, 6}, "the parent": {platform, root, 7}, "a stranger": {bot}} {
		for range 10 {
			if code := k.refuse(accounts...); code != Accepted {
				t.Fatalf("%s is told %q", name, code)
			}
		}
	}
	k.log(keyedPush(onceFor(1<<30, platform, root, agent, 8), set("refs/heads/new", none, valueA)), NoRoomForKey)
	if k.RefCount != 1 {
		t.Error("a push was applied with no room for its key")
	}

	for k.refuse(Account(1000+k.keys)) == Accepted {
	}
	if k.receipts.bytes > maxReceiptBytes {
		t.Errorf("all subjects hold %d bytes", k.receipts.bytes)
	}
	k.log(first, Repeated)
}

func TestKeysLastAnHourByTheBucketsClock(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	at := func(bucketSeconds int64, e Entry, want Code) {
		t.Helper()
		e.Seen = TimeMark{Position: s.Position, Unix: bucketSeconds}
		e.UnixMillis = int64(s.Position) << 40 // The servers' clocks gain years.
		s.log(e, want)
	}
	const start = 1_000_000
	hour := int64(KeyLifetime.Seconds())
	push := keyedPush(onceFor(1, 1), set("refs/heads/main", none, valueA))
	at(start-hour/2, push, Accepted)
	at(start, push, Repeated)
	at(start+hour, push, Repeated)
	if s.HasReceiptBefore(time.Unix(start, 0)) || !s.HasReceiptBefore(time.Unix(start+1, 0)) {
		t.Error("the key is not dated by the bucket's clock")
	}
	before := s.State
	s.State = s.Clone()
	at(start+hour+1, Entry{Touch: &Touch{}}, Accepted)
	if s.receipts != (receipts{}) {
		t.Error("an old key is still remembered, or charged for")
	}
	if _, ok := before.Receipt(push.Push.Once.Key); !ok {
		t.Error("a clone changed its original")
	}
}

func TestKeysAreForgottenOldestFirst(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	create := func(key uint32, bucketSeconds int64, want Code) {
		t.Helper()
		e := keyedPush(onceFor(key), set(fmt.Sprint("refs/heads/", key), none, valueA))
		e.Seen = TimeMark{Position: s.Position, Unix: bucketSeconds}
		s.log(e, want)
	}
	const start = 1_000_000
	hour := int64(KeyLifetime.Seconds())
	create(9, start, Accepted)
	create(1, start+1, Accepted)
	create(1, start+hour/2, Repeated)
	create(1, start+hour+2, Repeated)
	create(9, start+hour+2, Moved)
}

func TestRefusalAndPushExcludeEachOther(t *testing.T) {
	s := newStory(t)
	create := set("refs/heads/main", none, valueA)
	s.log(Entry{Refuse: &Refuse{Once: onceFor(1)}}, Accepted)
	s.log(Entry{Purge: &Purge{}}, Outdated)
	s.log(keyedPush(onceFor(2), create), NoRepository)
	s.log(Entry{Create: &Create{}}, Accepted)
	s.log(keyedPush(onceFor(1), create), Repeated)
	s.log(keyedPush(onceFor(2), create), Accepted)
	s.log(Entry{Refuse: &Refuse{Once: onceFor(2)}}, Repeated)
}

func TestServersClocksCanOnlyKeepAKeyForLonger(t *testing.T) {
	const start = 1_000_000
	hour := int64(KeyLifetime.Seconds())
	for name, c := range map[string]struct {
		// storeAge and serverAge are the key's by each clock.
		storeAge, serverAge int64
		kept                bool
	}{
		"the store's has jumped":  {25 * hour, hour - 1, true},
		"the server's has jumped": {hour, 25 * hour, true},
		"both have moved on":      {hour + 1, hour, false},
		"the server's is behind":  {hour + 1, 1 - hour, true},
		"the server's is far off": {hour + 1, -hour, false},
		"the entry has no time":   {25 * hour, -start, true},
	} {
		for _, purged := range []bool{false, true} {
			s, b, once := newStory(t), fakeBucket{}, onceFor(1)
			once.Unix = start
			s.log(Entry{Refuse: &Refuse{Once: once}}, Accepted)
			s.log(Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start}}, Accepted)
			s.State = b.restore(b.checkpoint(s.State))
			e := Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start + c.storeAge}}
			if purged {
				e = Entry{Purge: &Purge{Deleted: s.Changed, ExpiredKeys: s.Timeline.Reached(time.Unix(start+c.storeAge-hour, 0))}}
			}
			e.UnixMillis = 1000 * (start + c.serverAge)
			s.log(e, Accepted)
			if _, kept := s.Receipt(once.Key); kept != c.kept {
				t.Errorf("%s, purged: %v: the key is kept: %v", name, purged, kept)
			}
		}
	}
}

func TestReceiptOfAnEarlierBuildIsRead(t *testing.T) {
	want := Receipt{Key: Digest{1}, Request: Digest{2}, Verdict: Verdict{Code: Refused, Position: 3}, New: valueA, Refusal: []byte("no"), Accounts: []Account{4}}
	stored := seal(magicReceipts, [][]any{{want.Key, want.Request, want.Verdict, want.New, want.Refusal, want.Accounts}})
	var got []*Receipt
	if err := unseal(magicReceipts, stored, &got); err != nil || !reflect.DeepEqual(got, []*Receipt{&want}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// A checkpoint can only say from which position on receipts are kept.
func TestKeysOfOneStackAreForgottenTogether(t *testing.T) {
	const start = 1_000_000
	hour := int64(KeyLifetime.Seconds())
	s, b := newLandingStory(t), fakeBucket{}
	keyed := func(key uint32, unix int64, result git.ID) Landing {
		l, once := s.landing("ann", Accepted, result), onceFor(key)
		once.Unix = unix
		l.Once = &once
		return l
	}
	s.log(stackOf(valueA, valueB, keyed(1, start, valueB), keyed(2, start+2, valueB)), Accepted)
	s.log(Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start}}, Accepted)
	s.log(Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start + hour + 1}}, Accepted)
	s.State = b.restore(b.checkpoint(s.State))
	s.log(Entry{Revoke: &Revoke{}, UnixMillis: 1000 * (start + hour + 1)}, Accepted)
	if s.HasReceiptBefore(time.Unix(start+1, 0)) {
		t.Error("a key that cannot be forgotten yet is called overdue")
	}
	cold := story{t, b.restore(b.checkpoint(s.State))}
	again := stackOf(valueB, valueC, keyed(1, start+hour+1, valueC))
	if running, started := must(s.Apply(s.prepared(again))), must(cold.Apply(cold.prepared(again))); running != started {
		t.Errorf("a running server says %q, and one that starts from a checkpoint %q", running.Code, started.Code)
	}
	s.log(Entry{Revoke: &Revoke{}, UnixMillis: 1000 * (start + hour + 2)}, Accepted)
	if s.receipts != (receipts{}) {
		t.Error("the keys are still remembered")
	}
}

// During an upgrade, a server that has no clients still writes checkpoints for those that have them.
func TestCheckpointOfAnEarlierBuildsEntriesHasNoNewField(t *testing.T) {
	s, b := newStory(t), fakeBucket{}
	s.log(Entry{Fork: &Fork{Ancestors: []Ancestor{{}}}, UnixMillis: 1_000_000}, Accepted)
	s.log(keyedPush(onceFor(1), set(landedOn, none, valueA)), Accepted)
	s.log(stackOf(valueA, valueB, s.landing("ann", Accepted, valueB)), Accepted)
	m, _ := b.open(b.checkpoint(s.State))
	if m.DatedReceipts || m.Facts.InheritedUnix != 0 {
		t.Errorf("the manifest has %v and %d", m.DatedReceipts, m.Facts.InheritedUnix)
	}
	for _, receipt := range slices.Concat(s.ReceiptsFrom(0), s.landings.from(0)) {
		var fields []any
		if err := decoding.Unmarshal(must(encoding.Marshal(receipt)), &fields); err != nil || len(fields) != 6 {
			t.Errorf("a receipt has %d fields: %v", len(fields), err)
		}
	}

	// A dated receipt that is forgotten is still in its segment.
	const start = 1_000_000
	s = newStory(t)
	s.log(Entry{Refuse: &Refuse{Once: Once{Unix: start}}}, Accepted)
	s.log(Entry{Refuse: &Refuse{Once: onceFor(1)}, Seen: TimeMark{Position: s.Position, Unix: start}}, Accepted)
	s.State = b.restore(b.checkpoint(s.State))
	s.log(Entry{Revoke: &Revoke{}, UnixMillis: 2000 * start, Seen: TimeMark{Position: s.Position, Unix: 2 * start}}, Accepted)
	for range 2 {
		c := b.checkpoint(s.Clone())
		if m, _ := b.open(c); !m.DatedReceipts || len(s.ReceiptsFrom(0)) != 1 {
			t.Error("an earlier build would take the segment for a damaged one")
		}
		s.State = b.restore(c)
	}
}

// The clocks of the store and of three servers differ, and jump both ways. A few keys are used again and again.
func TestCheckpointChangesNoVerdictWhateverTheClocksSay(t *testing.T) {
	hour, codes := int64(KeyLifetime.Seconds()), map[Code]int{}
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		s, b := newLandingStory(t), fakeBucket{}
		now, skews := 1000*hour, [4]int64{}
		clock := func() int64 { return now + skews[1+r.IntN(3)] }
		once := func() *Once {
			o := onceFor(r.Uint32N(24), Account(r.IntN(3)))
			if r.IntN(8) > 0 {
				o.Unix = clock() - r.Int64N(hour/4)
			}
			return &o
		}
		// Each began at a checkpoint. The last is of the one before it, so that its segments are built on.
		var started []*State
		for range 80 {
			now += r.Int64N(hour / 4)
			if r.IntN(6) == 0 {
				skews[r.IntN(len(skews))] = r.Int64N(4*hour) - 2*hour
			}
			tip, next := refsOf(s.State)[landedOn], git.ID{1, byte(s.Position)}
			var e Entry
			switch n := r.IntN(20); {
			case s.Life != Alive && n < 8:
				e.Purge = &Purge{Deleted: s.Changed, ExpiredKeys: Position(r.IntN(int(s.Position)))}
			case s.Life != Alive && n < 16:
				e.Create = &Create{}
			case n == 0:
				e.Delete = &Delete{}
			case n < 3:
				e.Revoke = &Revoke{}
			case n < 6:
				e.Refuse = &Refuse{Once: *once(), Answer: []byte("no")}
			case n < 10 || tip.IsZero():
				e = keyedPush(*once(), set(landedOn, tip, next))
			default:
				e = stackOf(tip, next)
				for range 1 + r.IntN(4) {
					l := s.landing("ann", Accepted, next)
					l.Once = once()
					l.Code = must(s.AdmitLanding(landedOn, &l))
					e.Push.Stack.Landings = append(e.Push.Stack.Landings, l)
				}
			}
			if r.IntN(8) > 0 {
				e.Seen = TimeMark{Position: s.Position, Unix: now + skews[0]}
			}
			if r.IntN(8) > 0 {
				e.UnixMillis = 1000 * clock()
			}
			entry := s.prepared(e)
			want := must(s.Apply(entry))
			codes[want.Code]++
			for _, cold := range started {
				if got := must(cold.Apply(entry)); got != want {
					t.Fatalf("seed %d: a running server says %+v, and one that started at %d says %+v", seed, want, cold.Base, got)
				}
			}
			from := s.State
			if len(started) > 0 {
				from = started[len(started)-1]
			}
			started = append(started, b.restore(b.checkpoint(from.Clone())))
			for _, cold := range started {
				same := func(a, b *Receipt) bool { return a.Key == b.Key && a.Verdict == b.Verdict && a.Unix == b.Unix }
				if !slices.EqualFunc(cold.ReceiptsFrom(0), s.ReceiptsFrom(0), same) || cold.receipts.bytes != s.receipts.bytes {
					t.Fatalf("seed %d: at %d, a server that started at %d has other keys", seed, s.Position, cold.Base)
				}
			}
		}
	}
	if codes[Accepted] < 1000 || codes[Repeated] < 50 {
		t.Errorf("the logs show too little: %v", codes)
	}
}
