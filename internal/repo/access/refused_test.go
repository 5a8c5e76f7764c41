package access

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/push"
)

const clashing = "refs/tags/topic"

var errOverRate = &Denial{Cause: OverRate, Reason: "over a rate"}

// twins is two servers, and a push that a proxy sends to both. Its pack is too large to ride in an entry.
type twins struct {
	*testing.T
	stores   [2]*buckettest.Memory
	replicas [2]*propose.Proposer
	limits   *limit.Keeper
	small    git.ID
	pack     []byte
	request  push.Request
}

// withTwins begins with a ref that clashes with the push of clashing/one, and with no other.
func withTwins(t *testing.T, ref string, story func(*twins)) {
	synctest.Test(t, func(t *testing.T) {
		w, store := &twins{T: t}, buckettest.NewMemory()
		for i := range w.stores {
			w.stores[i] = store.Client()
			w.replicas[i] = openReplicaOn(t, w.stores[i], 0)
		}
		small, large := compose.Pack{Hash: hashtest.Hash}, compose.Pack{Hash: hashtest.Hash}
		noise := make([]byte, 2*wal.MaxInlinePackBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		w.small, _ = small.Add(git.TypeBlob, []byte("1"))
		id, _ := large.Add(git.TypeBlob, noise)
		listed, err := w.caller(0).Push(t.Context(), push.Request{Updates: []wal.Update{{Name: clashing, New: w.small}}, Pack: bytes.NewReader(small.Bytes())})
		if err != nil {
			t.Fatal(err)
		}
		w.pack = large.Bytes()
		w.request = push.Request{Updates: []wal.Update{{Name: ref, New: id}}}
		w.list(listed)
		story(w)
	})
}

// list gives the push a new label.
func (w *twins) list(at wal.Position) {
	w.request.Identity = wal.LabelledRequest("ann", wal.NewNonce().String(), at, w.request.Updates[0])
}

func (w *twins) caller(server int) *Caller {
	grant := &auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Write, Expires: time.Now().Add(time.Hour)}
	c := &Caller{Grant: grant, door: door{gate: &Gate{Limits: w.limits, Keys: &auth.Keys{Now: time.Now}}, replica: w.replicas[server], token: grant}}
	c.door.arrive()
	return c
}

// send sends a copy, whose pack begins with what is read from first.
func (w *twins) send(c *Caller, first ...io.Reader) error {
	r := w.request
	r.Updates = []wal.Update{r.Updates[0]}
	r.Pack = io.MultiReader(append(first, bytes.NewReader(w.pack))...)
	_, err := c.Push(w.Context(), r)
	return err
}

func (w *twins) mustRefuse(err error) {
	w.Helper()
	if err == nil || errors.Is(err, replica.ErrUnknown) {
		w.Errorf("got %v; want a refusal", err)
	}
}

// refuseAndRelent has the first server log a refusal of the push, and then removes its cause.
func (w *twins) refuseAndRelent() {
	w.mustRefuse(w.send(w.caller(0)))
	if _, err := w.caller(0).Push(w.Context(), push.Request{Updates: []wal.Update{{Name: clashing, Old: w.small}}}); err != nil {
		w.Error(err)
	}
	time.Sleep(2 * replica.RecentAge)
}

// before calls do before the first time that the second server swaps the index, or stores a pack.
func (w *twins) before(op buckettest.Op, do func()) {
	once := sync.OnceFunc(do)
	w.stores[1].Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == op && (op != buckettest.Put || wal.KindOf(call.Key) == wal.KindPack) {
			once()
		}
		return apply()
	})
}

// hang makes the second server's store answer no call, or no write.
func (w *twins) hang(reads bool) {
	w.stores[1].Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if !reads && (call.Op == buckettest.Get || call.Op == buckettest.ReadAt) {
			return apply()
		}
		<-ctx.Done()
		return ctx.Err()
	})
}

// unloggedRefusals are ways for the second server to refuse the push before the log does.
var unloggedRefusals = map[string]func(*twins) error{
	"rate": func(w *twins) error {
		c := w.caller(1)
		c.overRate = errOverRate
		return w.send(c)
	},
	"rate of a landing": func(w *twins) error {
		c := w.caller(1)
		c.overRate = errOverRate
		_, err := c.Land(w.Context(), land.Request{Change: land.Change{Branch: git.DefaultBranch}, Identity: w.request.Identity})
		return err
	},
	"cut off": func(w *twins) error {
		ctx, cut := context.WithCancelCause(w.Context())
		cut(cost.ErrBusy)
		return w.caller(1).RefusePush(ctx, w.request, cost.ErrBusy)
	},
	"failure": func(w *twins) error {
		return w.caller(1).RefusePush(w.Context(), w.request, errors.New("the disk is full"))
	},
}

func TestRefusalBeforeTheLogLooksForACopyAndStopsAnother(t *testing.T) {
	for name, refuse := range unloggedRefusals {
		t.Run(name+" after the copy", func(t *testing.T) {
			withTwins(t, "refs/tags/v1", func(w *twins) {
				if _, err := w.caller(1).Position(w.Context()); err != nil { // So it has heard lately, but not of the copy.
					w.Fatal(err)
				}
				if err := w.send(w.caller(0)); err != nil {
					w.Fatal(err)
				}
				if err := refuse(w); !errors.Is(err, ErrCopy) {
					w.Errorf("got %v", err)
				}
			})
		})
		if strings.HasPrefix(name, "rate") {
			continue // It writes nothing, so it stops no copy. See TestRefusalStopsOtherCopiesIfItIsLogged.
		}
		t.Run(name+" before the copy", func(t *testing.T) {
			withTwins(t, "refs/tags/v1", func(w *twins) {
				for range 3 {
					w.mustRefuse(refuse(w))
				}
				w.mustRefuse(w.send(w.caller(0)))
				if end, err := w.caller(0).Position(w.Context()); end != *w.request.Identity.Since+1 {
					w.Errorf("the log ends at %d, %v; want one entry for all the refusals", end, err)
				}
			})
		})
		t.Run(name+" as the copy applies", func(t *testing.T) {
			withTwins(t, "refs/tags/v1", func(w *twins) {
				w.before(buckettest.Swap, func() { _ = w.send(w.caller(0)) })
				if err := refuse(w); !errors.Is(err, ErrCopy) {
					w.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestPackThatCannotBeStoredStopsItsCopy(t *testing.T) {
	withTwins(t, "refs/tags/v1", func(w *twins) {
		w.stores[1].Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindPack {
				return bucket.ErrUnavailable
			}
			return apply()
		})
		w.mustRefuse(w.send(w.caller(1)))
		w.mustRefuse(w.send(w.caller(0)))
	})
}

// mishaps befall the first server's copy alone.
var mishaps = map[string]func(*twins) error{
	"failure":   func(w *twins) error { return w.caller(0).RefusePush(w.Context(), w.request, bucket.ErrUnavailable) },
	"cut short": func(w *twins) error { return w.sendBadPack(w.caller(0)) },
}

func (w *twins) sendBadPack(c *Caller) error {
	r := w.request
	r.Pack = bytes.NewReader(w.pack[:100])
	_, err := c.Push(w.Context(), r)
	return err
}

// One copy is refused when the other has left for the log, which that reaches after a delay.
func TestRefusalAndACopyThatItCrossesAgree(t *testing.T) {
	for name, refuse := range mishaps {
		for _, delay := range []time.Duration{0, 150 * time.Millisecond, 5 * time.Second} {
			withTwins(t, "refs/tags/v1", func(w *twins) {
				refusal := make(chan error, 1)
				w.before(buckettest.Swap, func() {
					go func() { refusal <- refuse(w) }()
					time.Sleep(delay)
				})
				other, err := w.send(w.caller(1)), <-refusal
				if errors.Is(err, ErrCopy) != (other == nil) || errors.Is(other, replica.ErrUnknown) || w.has("refs/tags/v1") != (other == nil) {
					w.Errorf("%s: got %v, and the copy that took %v got %v", name, err, delay, other)
				}
			})
		}
	}
}

func (w *twins) has(ref string) bool {
	s, err := w.caller(0).Read(w.Context())
	if err != nil {
		w.Fatal(err)
	}
	defer s.Release()
	_, found, _ := s.Refs.Get(ref)
	return found
}

// limit gives the callers' subject a limit.
func (w *twins) limit(r limit.Resource, most int64) {
	w.limits = limit.New(limit.Config{Bucket: buckettest.NewMemory(), Log: slog.New(slog.DiscardHandler)})
	w.Cleanup(w.limits.Close)
	if err := w.limits.Set(w.Context(), "subject:ann", 0, map[limit.Resource]*int64{r: &most}); err != nil {
		w.Fatal(err)
	}
}

// logged returns how many entries follow the listing.
func (w *twins) logged() wal.Position {
	end, err := w.caller(0).Position(w.Context())
	if err != nil {
		w.Fatal(err)
	}
	return end - *w.request.Identity.Since
}

func TestRefusalForALimitIsNotLogged(t *testing.T) {
	for name, refuse := range map[string]func(*twins) error{
		"rate":              unloggedRefusals["rate"],
		"rate of a landing": unloggedRefusals["rate of a landing"],
		"rate, and unreadable": func(w *twins) error {
			c := w.caller(1)
			c.overRate = errOverRate
			return c.RefusePush(w.Context(), w.request, io.ErrUnexpectedEOF)
		},
		"bytes": func(w *twins) error {
			w.limit(limit.Bytes, wal.MaxInlinePackBytes)
			return w.send(w.caller(1))
		},
	} {
		withTwins(t, "refs/tags/v1", func(w *twins) {
			w.mustRefuse(refuse(w))
			if n := w.logged(); n != 0 {
				w.Errorf("%s: %d entries were logged", name, n)
			}
		})
	}
}

func TestLoggedRefusalsAreCharged(t *testing.T) {
	withTwins(t, "refs/tags/v1", func(w *twins) {
		w.limit(limit.Bytes, 4*refusalBytes-1)
		for range 10 {
			w.list(*w.request.Identity.Since)
			w.mustRefuse(w.sendBadPack(w.caller(1)))
		}
		if n := w.logged(); n != 3 {
			w.Errorf("%d refusals were logged; want the 3 that there is room for", n)
		}
	})
}

func TestRefusalBeginsNoLog(t *testing.T) {
	withTwins(t, "refs/tags/v1", func(w *twins) {
		w.replicas[0], w.request.Identity.Since = openReplica(w.T), new(wal.Position)
		for name, refuse := range mishaps {
			w.mustRefuse(refuse(w))
			if n := w.logged(); n != 0 {
				w.Errorf("%s: %d entries were logged", name, n)
			}
		}
	})
}

func TestRefusalIsPromptThoughStorageHangs(t *testing.T) {
	prompt := func(name string, reads bool, refuse func(*twins) error) {
		withTwins(t, "refs/tags/v1", func(w *twins) {
			w.hang(reads)
			begun := time.Now() // The clock is the test's own.
			w.mustRefuse(refuse(w))
			if took := time.Since(begun); took > failedPatience {
				w.Errorf("%s took %v", name, took)
			}
		})
	}
	prompt("a bad pack", false, func(w *twins) error { return w.sendBadPack(w.caller(1)) })
	for name, refuse := range unloggedRefusals {
		prompt(name, true, refuse)
	}
}

func TestFailedServerAnswersPromptlyFromWhatItKnows(t *testing.T) {
	for _, copied := range []bool{false, true} {
		for _, reads := range []bool{false, true} {
			withTwins(t, "refs/tags/v1", func(w *twins) {
				if copied {
					_ = w.send(w.caller(1))
				}
				w.hang(reads)
				begun := time.Now() // The clock is the test's own.
				err := w.caller(1).RefusePush(w.Context(), w.request, replica.ErrUnconfirmed)
				if took := time.Since(begun); errors.Is(err, ErrCopy) != copied || errors.Is(err, replica.ErrUnconfirmed) == copied || took > failedPatience {
					w.Errorf("with a copy: %v, and no reads: %v, got %v after %v", copied, reads, err, took)
				}
			})
		}
	}
}

func TestRefusalStopsACopyThatHasArrived(t *testing.T) {
	withTwins(t, clashing+"/one", func(w *twins) {
		w.mustRefuse(w.send(w.caller(1), heldUp(w.refuseAndRelent)))
	})
	withTwins(t, clashing+"/one", func(w *twins) {
		w.before(buckettest.Put, w.refuseAndRelent)
		w.mustRefuse(w.send(w.caller(1)))
	})
}

// A refusal that is not logged speaks only of the copy that got it.
func TestRefusalStopsOtherCopiesIfItIsLogged(t *testing.T) {
	for name, test := range map[string]struct {
		ref string
		// refuse returns the server to which the other copy goes.
		refuse func(*twins) int
		logged bool
	}{
		"it has left for the log": {clashing + "/one", func(w *twins) int {
			w.before(buckettest.Swap, w.refuseAndRelent)
			return 1
		}, true},
		"the refusal is forgotten": {clashing + "/one", func(w *twins) int {
			w.refuseAndRelent()
			forgetLabels(w.T, w.replicas[0])
			return 0
		}, true},
		"the refusal is for a rate": {"refs/tags/v1", func(w *twins) int {
			w.mustRefuse(unloggedRefusals["rate"](w))
			return 0
		}, false},
		"it is slow to reach the log, and the other is cut short": {"refs/tags/v1", func(w *twins) int {
			w.before(buckettest.Swap, func() { w.mustRefuse(mishaps["cut short"](w)) })
			return 1
		}, true},
		"the server has no store": {"refs/tags/v1", func(w *twins) int {
			w.hang(true)
			w.mustRefuse(w.caller(1).RefusePush(w.Context(), w.request, replica.ErrUnconfirmed))
			return 0
		}, false},
		"the server has no memory for an entry": {"refs/tags/v1", func(w *twins) int {
			w.replicas[1] = openReplicaOn(w.T, w.stores[1], 1)
			w.mustRefuse(w.send(w.caller(1)))
			return 0
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			withTwins(t, test.ref, func(w *twins) {
				server := test.refuse(w)
				if err := w.send(w.caller(server)); (err != nil) != test.logged {
					w.Errorf("the other copy gets %v; want it to be refused: %v", err, test.logged)
				}
				if w.send(w.caller(server)) == nil {
					w.Error("a third copy has applied")
				}
			})
		})
	}
}
