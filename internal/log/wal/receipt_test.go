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
	"kedge.dev/kedge/internal/git/hashtest"
)

// A keyStory logs entries under numbered keys.
type keyStory struct {
	story
	keys uint32
}

func keyFor(n uint32, accounts ...Account) Request {
	r := Request{ID: RequestID{15: 1}, Key: &Key{Accounts: accounts}}
	binary.BigEndian.PutUint32(r.ID[:], n)
	return r
}

const maxKeyBytes = minRoomMiB << 20

var largeRefusal = make([]byte, maxKeyBytes/512/refusalWeight)

// refuse logs a large refusal under a new key, so that a few hundred fill the room.
func (k *keyStory) refuse(accounts ...Account) Code {
	k.keys++
	e := k.prepared(Entry{Request: keyFor(k.keys, accounts...), Refuse: &Refuse{Answer: largeRefusal}})
	return must(k.Apply(e)).Code
}

func keyedPush(key Request, u Update) Entry {
	return Entry{Request: key, Push: &Push{Updates: []Update{u}}}
}

func TestFloodOfKeysHarmsOnlyItsSender(t *testing.T) {
	const platform, root, agent, bot = 1, 2, 3, 4
	k := &keyStory{story: newStory(t)}
	k.log(Entry{Create: &Create{}}, Accepted)
	first := keyedPush(keyFor(0, bot), set("refs/heads/main", none, valueA))
	k.log(first, Accepted)

	// The agent mints a token for each key.
	for k.refuse(platform, root, agent, Account(1000+k.keys)) == Accepted {
	}
	if k.receipts.shelves[ofKeys].bytes > maxKeyBytes/4 {
		t.Errorf("one agent holds %d bytes", k.receipts.shelves[ofKeys].bytes)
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
	k.log(keyedPush(keyFor(1<<30, platform, root, agent, 8), set("refs/heads/new", none, valueA)), NoRoomForKey)
	if k.RefStats.Count != 1 {
		t.Error("a push was applied with no room for its key")
	}

	for k.refuse(Account(1000+k.keys)) == Accepted {
	}
	if k.receipts.shelves[ofKeys].bytes > maxKeyBytes {
		t.Errorf("all subjects hold %d bytes", k.receipts.shelves[ofKeys].bytes)
	}
	k.log(first, Repeated)
}

func TestKeysLastUntilAnEntrySaysThatTheyHaveExpired(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	push, answered := keyedPush(keyFor(1, 1), set("refs/heads/main", none, valueA)), s.Position+1
	for _, want := range []Code{Accepted, Repeated, Repeated} {
		e := push
		e.Seen = TimeMark{Position: s.Position, Unix: int64(s.Position) << 30} // All clocks gain years.
		e.UnixMillis = int64(s.Position) << 40
		e.ExpiredKeys = answered - 1
		s.log(e, want)
	}
	ofAnotherLog := s.prepared(Entry{Touch: &Touch{}, ExpiredKeys: answered})
	ofAnotherLog.After.Sum++
	must(s.Apply(ofAnotherLog))
	if s.HasKeyThrough(answered-1) || !s.HasKeyThrough(answered) {
		t.Error("the key is not remembered at its position")
	}
	before := s.State
	s.State = s.Clone()
	s.log(Entry{Touch: &Touch{}, ExpiredKeys: answered}, Accepted)
	if s.receipts.shelves[ofKeys] != (shelf{}) {
		t.Error("an old key is still remembered, or charged for")
	}
	if _, ok := before.Receipt(push.Request.ID); !ok {
		t.Error("a clone changed its original")
	}
}

func TestKeysAreForgottenOldestFirst(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	create := func(key uint32, expired Position, want Code) {
		t.Helper()
		e := keyedPush(keyFor(key), set(fmt.Sprint("refs/heads/", key), none, valueA))
		e.ExpiredKeys = expired
		s.log(e, want)
	}
	create(9, 0, Accepted)
	first := s.Position
	create(1, first-1, Accepted)
	create(9, first-1, Repeated)
	create(1, first, Repeated)
	create(9, first, Moved)
}

func TestRefusalAndPushExcludeEachOther(t *testing.T) {
	s := newStory(t)
	create := set("refs/heads/main", none, valueA)
	s.log(Entry{Request: keyFor(1), Refuse: &Refuse{}}, Accepted)
	s.log(Entry{Purge: &Purge{}}, Outdated)
	s.log(keyedPush(keyFor(2), create), NoRepository)
	s.log(Entry{Create: &Create{}}, Accepted)
	s.log(keyedPush(keyFor(1), create), Repeated)
	s.log(keyedPush(keyFor(2), create), Accepted)
	s.log(Entry{Request: keyFor(2), Refuse: &Refuse{}}, Repeated)
}

func TestServersClocksKeepAKeyForLongerInFormat4(t *testing.T) {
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
			s, b, once := newStory(t), fakeBucket{}, keyFor(1)
			once.Key.format4Unix = start
			s.log(Entry{Request: once, Refuse: &Refuse{}}, Accepted)
			s.log(Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start}}, Accepted)
			s.State = b.restore(b.checkpoint(s.State))
			e := Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start + c.storeAge}}
			if purged {
				e = Entry{Purge: &Purge{Deleted: s.Changed, ExpiredKeys: s.Timeline.Reached(time.Unix(start+c.storeAge-hour, 0))}}
			}
			e.UnixMillis = 1000 * (start + c.serverAge)
			e.Format = Format4
			s.log(e, Accepted)
			if _, kept := s.Receipt(once.ID); kept != c.kept {
				t.Errorf("%s, purged: %v: the key is kept: %v", name, purged, kept)
			}
		}
	}
}

func TestReceiptOfAnEarlierBuildIsRead(t *testing.T) {
	want := Receipt{ID: RequestID{1}, Digest: Digest{2}, Verdict: Verdict{Code: Refused, Position: 3}, New: valueA, Refusal: []byte("no"), Accounts: []Account{4}}
	stored := sealAs(Format4, magicReceipts, [][]any{{want.ID, want.Digest, want.Verdict, want.New, want.Refusal, want.Accounts}})
	var got []*Receipt
	if err := unsealAny(magicReceipts, stored, &got, (*receipts4).translate); err != nil || !reflect.DeepEqual(got, []*Receipt{&want}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// A checkpoint can only say from which position on receipts are kept.
func TestKeysOfOneStackAreForgottenTogether(t *testing.T) {
	const start = 1_000_000
	hour := int64(KeyLifetime.Seconds())
	s, b := newLandingStory(t), fakeBucket{}
	keyed := func(key uint32, unix int64, result git.ID) Landing {
		l, once := s.landing("ann", Accepted, result), keyFor(key)
		once.Key.format4Unix = unix
		l.Request = once
		return l
	}
	s.log(stackOf(valueA, valueB, keyed(1, start, valueB), keyed(2, start+2, valueB)), Accepted)
	s.log(Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start}}, Accepted)
	s.log(Entry{Format: Format4, Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: start + hour + 1}}, Accepted)
	s.State = b.restore(b.checkpoint(s.State))
	s.log(Entry{Format: Format4, Revoke: &Revoke{}, UnixMillis: 1000 * (start + hour + 1)}, Accepted)
	cold := story{t, b.restore(b.checkpoint(s.State))}
	again := stackOf(valueB, valueC, keyed(1, start+hour+1, valueC))
	again.Format = Format4
	if running, started := must(s.Apply(s.prepared(again))), must(cold.Apply(cold.prepared(again))); running != started {
		t.Errorf("a running server says %q, and one that starts from a checkpoint %q", running.Code, started.Code)
	}
	s.log(Entry{Format: Format4, Revoke: &Revoke{}, UnixMillis: 1000 * (start + hour + 2)}, Accepted)
	if s.receipts.shelves[ofKeys] != (shelf{}) {
		t.Error("the keys are still remembered")
	}
}

// The clocks of the store and of three servers differ, and jump both ways. A few keys are used again and again.
func TestCheckpointChangesNoVerdictWhateverTheClocksSay(t *testing.T) {
	hashtest.NeedSHA1(t)
	hour, codes := int64(KeyLifetime.Seconds()), map[Code]int{}
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		s, b := newLandingStory(t), fakeBucket{}
		now, skews := 1000*hour, [4]int64{}
		clock := func() int64 { return now + skews[1+r.IntN(3)] }
		once := func() Request {
			o := keyFor(r.Uint32N(24), Account(r.IntN(3)))
			if r.IntN(8) > 0 {
				o.Key.format4Unix = clock() - r.Int64N(hour/4)
			}
			return o
		}
		// Each began at a checkpoint. The last is of the one before it, so that its segments are built on.
		var started []*State
		for range 80 {
			now += r.Int64N(hour / 4)
			if r.IntN(6) == 0 {
				skews[r.IntN(len(skews))] = r.Int64N(4*hour) - 2*hour
			}
			tip, next := refsOf(s.State)[landedOn], hashtest.ID(1, byte(s.Position))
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
				e.Request, e.Refuse = once(), &Refuse{Answer: []byte("no")}
			case n < 10 || tip.IsZero():
				e = keyedPush(once(), set(landedOn, tip, next))
			default:
				e = stackOf(tip, next)
				for range 1 + r.IntN(4) {
					l := s.landing("ann", Accepted, next)
					l.Request = once()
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
			e.Format = Format4 + Format(s.Position/16%2)
			if e.Format != Format4 {
				e.ExpiredKeys = s.Timeline.Ago(KeyLifetime)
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
				same := func(a, b *Receipt) bool {
					return a.ID == b.ID && a.Verdict == b.Verdict && a.Format4Unix == b.Format4Unix
				}
				if !slices.EqualFunc(cold.ReceiptsFrom(0), s.ReceiptsFrom(0), same) || cold.receipts.shelves[ofKeys].bytes != s.receipts.shelves[ofKeys].bytes {
					t.Fatalf("seed %d: at %d, a server that started at %d has other keys", seed, s.Position, cold.Base)
				}
			}
		}
	}
	if codes[Accepted] < 1000 || codes[Repeated] < 50 {
		t.Errorf("the logs show too little: %v", codes)
	}
}

func TestTheRoomForKeysIsWhatTheirReceiverHasLogged(t *testing.T) {
	const subject, token = 1, 2
	k := &keyStory{story: newStory(t)}
	fill := func(roomMiB uint32) int64 {
		for code := Accepted; code == Accepted; {
			k.keys++
			key := keyFor(k.keys, subject, token)
			key.Key.RoomMiB = roomMiB
			code = must(k.Apply(k.prepared(Entry{Request: key, Refuse: &Refuse{Answer: largeRefusal}}))).Code
		}
		return k.receipts.shelves[ofKeys].bytes >> 20
	}
	for _, roomMiB := range []uint32{minRoomMiB, 2 * minRoomMiB} {
		if held, want := fill(roomMiB), int64(roomMiB/3); held > want || held < want-2 {
			t.Errorf("with a room of %d MiB one token holds %d MiB, want about %d", roomMiB, held, want)
		}
	}
}
