package sim

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/access/accesstest"
)

// From firstListedSeed on, fetches use the reads of their listings. Meanwhile one of two servers bans an object, deletes the repository or makes it private.
const firstListedSeed = 1 << 12

func (w *world) keepsListings() bool { return w.seed >= firstListedSeed && w.seed < 2*firstListedSeed }

var listedBugs = []bug{
	{
		"listing-outlasts-a-ban", regexp.MustCompile(`that its own server had acknowledged`),
		[]edit{{"replica/outdated.go", "p.head.Index.Generation != s.Head.Index.Generation || ", ""}},
	},
	{
		"listing-stays-public", regexp.MustCompile(`that its own server had acknowledged`),
		[]edit{{"replica/outdated.go", " || p.current.state.Settings.Revision != s.Settings.Revision", ""}},
	},
	{
		// Only a timer ends a listing, and the server is paused after the fetch has taken it.
		"listing-outlasts-a-pause", regexp.MustCompile(`long after its listing`),
		[]edit{{"repo/access/listing.go", "time.Now().Before(l.until) && ", ""}},
	},
	{
		"listing-serves-twice", regexp.MustCompile(`when it was replayed`),
		[]edit{{"repo/access/listing.go", "\t\t\tif wasListed(", "l.snapshot.Store(s.Clone())\nif wasListed("}},
	},
	{
		"listing-serves-another-token", regexp.MustCompile(`with another token`),
		[]edit{{"repo/access/listing.go", "[]byte(l.token), ", "[]byte(token), "}},
	},
	{
		"listing-serves-any-want", regexp.MustCompile(`for what was not listed`),
		[]edit{{"repo/access/listing.go", "wasListed(Confirmed{s}) && ", ""}},
	},
	{
		"hash-outlasts-a-deletion", regexp.MustCompile(`a cold server names the hash`),
		[]edit{{"replica/hash.go", " && later.Generation == facts.Generation", ""}},
	},
}

func TestSchedulesWithKeptListings(t *testing.T) {
	tally := runSchedules(t, firstListedSeed+*first, max(minLargeBlobSeeds, seedCount()/(4*largeBlobEvery)))
	for _, event := range []string{"fetch: used its listing", "fetch: read", "fetch: refused"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

const keptFor = time.Second

// A listedRound is one public repository, one listing, and one event that ends what the listing allows.
type listedRound struct {
	*world
	d      dice
	repo   wal.Repo
	gates  [2]*access.Gate
	tokens [2]string

	// The event is through one of the gates. The listing and the fetches are through the first.
	eventGate int
	// acknowledged is closed once eventAt is set.
	acknowledged chan struct{}
	eventAt      wal.Position
}

func (w *world) runKeptListings() {
	const rounds = 40
	keys, store := must(auth.ParseKeys(auth.NewSecret())), buckettest.NewMemory()
	store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		half := w.dice("store", call.Key).between(2*time.Millisecond, 10*time.Millisecond)
		time.Sleep(half)
		defer time.Sleep(half)
		return apply()
	})
	var gates [2]*access.Gate
	for i := range gates {
		disk := must(cache.Open(w.t.TempDir(), 0))
		defer disk.Close()
		gates[i] = &access.Gate{Keys: keys, Replicas: propose.New(replica.Config{Bucket: store, Cache: disk}, propose.Config{Serving: true})}
		defer gates[i].Replicas.Close()
	}
	defer time.Sleep(keptFor) // The listings end.
	token := must(keys.Mint(auth.Grant{Subject: "ci", Repos: []string{"*"}, Access: auth.Read, Expires: time.Now().Add(time.Hour)}))
	for i := range rounds {
		r := &listedRound{world: w, d: w.dice("round"), repo: wal.Repo(fmt.Sprint("acme/r", i)), gates: gates, acknowledged: make(chan struct{})}
		r.eventGate = r.d.IntN(len(gates))
		r.tokens[r.d.IntN(len(r.tokens))] = token // The other client has none.
		r.run()
	}
	w.askColdHashes(store, gates[0].Replicas)
}

func (r *listedRound) change(gate int, e wal.Entry) wal.Position {
	c := accesstest.Admin(r.gates[gate].Replicas, r.repo, "admin")
	defer c.Close()
	verdict := must(c.Change(r.t.Context(), func(s *replica.Snapshot) (wal.Entry, error) {
		if e.Configure != nil {
			e.Configure.Settings.Revision = s.Settings.Revision
		}
		return e, nil
	}))
	if verdict.Code != wal.Accepted {
		r.violation("an administrator's entry gets %v", verdict.Code)
	}
	return verdict.Position
}

func (r *listedRound) run() {
	r.change(0, wal.Entry{Create: &wal.Create{Settings: wal.Settings{PublicRead: true}}})
	secret := newObject(git.TypeBlob, []byte("secret"), nil)
	event := pick(r.d, wal.Entry{Ban: &wal.Ban{Objects: []git.ID{secret.id}}}, wal.Entry{Delete: &wal.Delete{}}, wal.Entry{Configure: &wal.Configure{}})

	begun := time.Now()
	lister := must(r.authorize(r.tokens[0]))
	var listing *access.Listing
	must(0, lister.Serve(r.t.Context(), nil, func(s access.Confirmed) error {
		listing = lister.KeepListing(s, begun.Add(keptFor))
		return nil
	}))
	lister.Close()

	var administrator sync.WaitGroup
	defer administrator.Wait()
	wait := r.d.between(0, 100*time.Millisecond)
	administrator.Go(func() {
		time.Sleep(wait)
		r.eventAt = r.change(r.eventGate, event)
		close(r.acknowledged)
	})
	for _, isReplay := range []bool{false, true} {
		time.Sleep(r.d.between(0, pick(r.d, 300*time.Millisecond, 300*time.Millisecond, 2*keptFor)))
		r.fetch(listing, begun, isReplay)
	}
}

func (r *listedRound) authorize(token string) (*access.Caller, error) {
	return r.gates[0].Authorize(r.t.Context(), access.Request{Token: token, OnlyReads: true}, r.repo, auth.Read)
}

func (r *listedRound) hasHappened() bool {
	select {
	case <-r.acknowledged:
		return true
	default:
		return false
	}
}

func (r *listedRound) fetch(listing *access.Listing, begun time.Time, isReplay bool) {
	token, wasListed, pause := pick(r.d, r.tokens[0], r.tokens[0], r.tokens[1]), r.d.percent(80), pick(r.d, 0, 0, 0, keptFor)
	followsEvent := r.hasHappened()
	c, err := r.authorize(token)
	if err != nil {
		return // It has not come as far as the listing.
	}
	defer c.Close()
	err = c.ServeListed(r.t.Context(), listing, func(access.Confirmed) bool {
		time.Sleep(pause)
		return wasListed
	}, nil, func(s access.Confirmed) error {
		switch {
		case !followsEvent:
		case s.Position >= r.eventAt:
			r.count("fetch: read", 1)
		case r.eventGate == 0:
			r.violation("a fetch of %s misses an entry that its own server had acknowledged", r.repo)
		case time.Since(begun) > keptFor:
			r.violation("a fetch of %s did not read, long after its listing", r.repo)
		case token != r.tokens[0]:
			r.violation("a fetch of %s did not read, with another token than its listing's", r.repo)
		case !wasListed:
			r.violation("a fetch of %s did not read, for what was not listed", r.repo)
		case isReplay:
			r.violation("a fetch of %s did not read when it was replayed", r.repo)
		default:
			r.count("fetch: used its listing", 1)
		}
		return nil
	})
	if _, isRefusal := errors.AsType[*access.Denial](err); isRefusal {
		r.count("fetch: refused", 1)
	} else if err != nil {
		r.violation("a fetch of %s fails with no fault about: %v", r.repo, err)
	}
}
