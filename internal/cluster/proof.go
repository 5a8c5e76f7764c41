package cluster

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

// A peer is a server that uses our bucket. The secret does not show that, nor does the cluster's id,
// which is copied with the bucket. So each server makes up a password when it starts, and writes it
// into its entry. The key of a call comes from the passwords of both ends, and each end has read the other's
// from its own bucket. A server on a copy finds ours there, but we never find its.
//
// A store can change under a running server. Whoever has reason to think that a peer's has
// calls [Cluster.Challenge], which makes a new password.

const (
	// rememberedCalls is how far a peer's calls may overtake each other. One that is later is sent again.
	rememberedCalls = 1024

	minChallengePause = time.Second
)

var (
	errUnproved = errors.New("the two servers do not find each other's entries in the bucket: one may use a copy of it, or another store")
	errReplayed = errors.New("the call has been made before")
)

// A password belongs to one run of a server.
type password struct {
	text string
	// tag names the password in a call's headers.
	tag string

	mu sync.Mutex
	// taken has the number of the owner's latest call among those that share each slot.
	taken [rememberedCalls]uint64
}

func newPassword(text string) *password {
	sum := sha256.Sum256([]byte(text))
	return &password{text: text, tag: hex.EncodeToString(sum[:12])}
}

// take reports whether the owner's call with that number is certain to be new.
func (p *password) take(number uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	slot := &p.taken[number%rememberedCalls]
	if number <= *slot {
		return false
	}
	*slot = number
	return true
}

// bindKey makes a call's key one that only those have who know both passwords.
func bindKey(callKey []byte, from, to *password) []byte {
	mac := hmac.New(sha256.New, callKey)
	mac.Write([]byte(from.text + " " + to.text))
	return mac.Sum(nil)
}

// passwords is those that were read from this server's bucket.
type passwords struct {
	byName sync.Map // of *password
	// reads is by the key of the entry.
	reads singleflight.Group
}

// known returns nil if the server's entry has not been read.
func (p *passwords) known(name string) *password {
	found, _ := p.byName.Load(name)
	known, _ := found.(*password)
	return known
}

// passwordOf reads a server's entry, unless its password is known. One without an entry gets
// a password that is nobody's, so that the call tells it to write the entry again.
func (c *Cluster) passwordOf(ctx context.Context, name string) (*password, error) {
	if known := c.passwords.known(name); known != nil {
		return known, nil
	}
	if err := c.readPassword(ctx, name); err != nil {
		return nil, err
	}
	if known := c.passwords.known(name); known != nil {
		return known, nil
	}
	return newPassword(rand.Text()), nil
}

func (c *Cluster) readPassword(ctx context.Context, name string) error {
	return c.shared(ctx, entryKey(name), func(ctx context.Context) error {
		e, _, err := c.directory.readEntry(ctx, entryKey(name))
		if errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		if known := c.passwords.known(name); err == nil && (known == nil || known.text != e.Password) {
			c.passwords.byName.Store(name, newPassword(e.Password))
		}
		return err
	})
}

// restoreEntry is for when a peer does not know this server's password. The entry may have been removed, or put back.
func (c *Cluster) restoreEntry(ctx context.Context) error {
	return c.shared(ctx, "", c.directory.restore)
}

// shared does some work for all who ask for it at once. It goes on when they
// leave, or on a slow store no ping would ever be answered in time.
func (c *Cluster) shared(ctx context.Context, key string, work func(context.Context) error) error {
	select {
	case result := <-c.passwords.reads.DoChan(key, func() (any, error) { return nil, work(c.running) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admit returns the key of a call whose headers are authentic, if it comes from a peer and is no replay.
func (c *Cluster) admit(ctx context.Context, e envelope, callKey []byte) ([]byte, error) {
	own := c.directory.password.Load()
	if e.toTag != own.tag {
		if err := c.restoreEntry(ctx); err != nil {
			return nil, err
		}
		return nil, errUnproved
	}
	caller := c.passwords.known(e.from.Name)
	if caller == nil || caller.tag != e.fromTag {
		if err := c.readPassword(ctx, e.from.Name); err != nil {
			return nil, err
		}
		caller = c.passwords.known(e.from.Name)
	}
	if caller == nil || caller.tag != e.fromTag {
		return nil, errUnproved
	}
	if !caller.take(e.number) {
		return nil, errReplayed
	}
	return bindKey(callKey, caller, own), nil
}

// Challenge has every peer show again, soon, that it uses this server's bucket. It is for when a
// peer has said what the bucket does not bear out. That costs each a few reads.
func (c *Cluster) Challenge() { c.challenged.raise() }

func (c *Cluster) renewPassword(ctx context.Context) {
	for c.challenged.wait(ctx) {
		c.log.Info("challenging the peers, since the bucket was restored or one of them uses another store")
		if err := c.directory.renew(ctx); err != nil {
			c.log.Warn("cannot challenge the peers", "error", err)
		}
		clock.Sleep(ctx, minChallengePause)
	}
}
