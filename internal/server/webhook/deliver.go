package webhook

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/browse"
)

const (
	// SignatureHeader is "t=UNIX,v1=HEX", as made by [Sign].
	SignatureHeader = "Kedge-Signature"

	maxDeliveryEvents = 100
	// A sender that is behind posts for cursorGap before it logs its cursor, which
	// takes longer than most posts. If it dies, the next one repeats those.
	cursorGap = 500 * time.Millisecond
	// maxAnswerBytes is how much of an answer is read, to keep its connection.
	maxAnswerBytes = 16 << 10
	actor          = "kedge"
)

// A Delivery is the body of a post: the hook's events between two positions.
type Delivery struct {
	Repo    wal.Repo       `json:"repo"`
	Hook    string         `json:"hook"`
	After   wal.Position   `json:"after"`
	Through wal.Position   `json:"through"`
	Events  []browse.Event `json:"events"`
	// Missed says that the endpoint was down for so long that events before
	// these have expired.
	Missed bool `json:"missed,omitempty"`
	// Created says that the repository began just after After, and Parent that it was forked. Only a shared hook can see that.
	Created bool     `json:"created,omitempty"`
	Parent  wal.Repo `json:"parent,omitempty"`
}

// sign returns the signature of a body that is sent at a time.
func sign(secret string, unix int64, body io.Reader) (string, error) {
	mac := hmac.New(sha256.New, []byte(secret))
	fmt.Fprintf(mac, "%d.", unix)
	_, err := io.Copy(mac, body)
	return fmt.Sprintf("t=%d,v1=%x", unix, mac.Sum(nil)), err
}

// sender returns a task that delivers until a hook has caught up. It hands over
// only after an attempt of its own, so servers that disagree on rank still progress.
func (s *Service) sender(repo wal.Repo, id string) func() error {
	tried := false
	return func() (err error) {
		for n, more := 0, true; more && err == nil; n, tried = n+1, true {
			if tried && s.handOver(repo) {
				return nil
			}
			if more, err = s.deliverNext(repo, id); err != nil && (n > 0 || more) {
				err = fmt.Errorf("%w, %w", err, errAfterProgress)
			}
		}
		return err
	}
}

// deliverNext sends some deliveries, and reports whether it has logged any.
func (s *Service) deliverNext(repo wal.Repo, id string) (logged bool, err error) {
	leave, err := s.posts.enter(s.ctx, ownerOf(repo))
	if err != nil {
		return false, err
	}
	defer leave()
	err = s.confirmed(repo, func(c *propose.Proposer, state *wal.State) (failure error) {
		behind := state.Behind()
		i := slices.IndexFunc(behind, func(h wal.Hook) bool { return h.ID == id })
		if i < 0 {
			return nil
		}
		hook := behind[i]
		if defined, err := s.define(&hook); err != nil {
			return err
		} else if !defined {
			_, err := c.Propose(s.ctx, state, wal.Entry{Actor: actor, Unsubscribe: &wal.Unsubscribe{ID: id}})
			return err
		}
		from, end := hook.Cursor, cmp.Or(hook.Until, state.Changed)
		for begun := time.Now(); failure == nil && hook.Cursor < end && time.Since(begun) < cursorGap; {
			failure = s.deliver(state, c.ReadFile, &hook)
		}
		if hook.Cursor == from {
			return failure
		}
		_, err := c.Propose(s.ctx, state, wal.Entry{Actor: actor, Acknowledge: &wal.Acknowledge{ID: id, Through: hook.Cursor}})
		logged = err == nil
		return errors.Join(failure, err)
	})
	return logged, err
}

// define fills in a hook that is shared, and returns false if that has been deleted.
func (s *Service) define(hook *wal.Hook) (bool, error) {
	if hook.Shared == "" {
		return true, nil
	}
	for _, maxAge := range []time.Duration{patrolGap, 0} { // It may be newer than what this server knows.
		all, err := s.config.SharedHooks(s.ctx, maxAge)
		if err != nil {
			return false, err
		}
		if i := slices.IndexFunc(all, func(h wal.SharedHook) bool { return h.Hook.ID == hook.Shared }); i >= 0 {
			hook.URL, hook.Secret, hook.Pattern = all[i].Hook.URL, all[i].Hook.Secret, all[i].Hook.Pattern
			if !wal.Matches(all[i].Repos, string(hook.Parent)) {
				hook.Parent = "" // Its maker may not be allowed to know of that repository.
			}
			return true, nil
		}
	}
	return false, nil
}

// deliver posts the events that follow a hook's cursor, and moves it past them.
func (s *Service) deliver(state *wal.State, fetch wal.ReadFile, hook *wal.Hook) error {
	var through wal.Position
	begun := time.Now()
	body, release, err := s.memory.build(s.ctx, ownerOf(state.Repo), func(ctx context.Context) ([]byte, error) {
		d, err := collect(ctx, state, fetch, *hook)
		through = d.Through
		if err != nil || (len(d.Events) == 0 && !d.Missed && !d.Created) {
			return nil, err
		}
		return json.Marshal(d)
	})
	if err != nil {
		return err
	}
	defer release()
	if time.Since(begun) > cursorGap { // The wait for room has no bound.
		err = s.checkWanted(state.Repo, *hook)
	}
	if err == nil && body.Size() > 0 {
		err = s.post(*hook, body)
	}
	if err == nil {
		hook.Cursor, hook.Missed = through, false
	}
	return err
}

var errHookGone = errors.New("the hook was deleted or served while its delivery waited")

// checkWanted reads the log again.
func (s *Service) checkWanted(repo wal.Repo, hook wal.Hook) error {
	return s.confirmed(repo, func(_ *propose.Proposer, state *wal.State) error {
		defined, err := s.define(&hook)
		if !defined || !slices.ContainsFunc(state.Behind(), func(h wal.Hook) bool { return h.ID == hook.ID }) {
			return cmp.Or(err, errHookGone)
		}
		return nil
	})
}

func collect(ctx context.Context, state *wal.State, fetch wal.ReadFile, hook wal.Hook) (Delivery, error) {
	oldest := state.OldestFor(hook)
	d := Delivery{Repo: state.Repo, Hook: cmp.Or(hook.Shared, hook.ID), After: hook.Cursor, Through: cmp.Or(hook.Until, state.Position), Missed: hook.Missed}
	if hook.Done() < oldest {
		d.After, d.Missed = oldest, true
	}
	page := browse.EventPage{Limit: maxDeliveryEvents, Born: hook.Born, Events: []browse.Event{}, Wants: func(ref string) bool {
		return hook.Pattern == "" || wal.Matches(hook.Pattern, ref)
	}}
	for event, err := range history.Between(ctx, state, fetch, max(d.After, oldest), d.Through) {
		if err != nil {
			return d, err
		}
		if err := page.Offer(ctx, event); err != nil {
			return d, err
		}
		if page.Full() {
			d.Through = page.Through
			break
		}
	}
	d.Events = page.Events
	if hook.Cursor < hook.Born {
		d.Created, d.Parent = true, hook.Parent
	}
	return d, nil
}

func (s *Service) post(hook wal.Hook, body *io.SectionReader) (err error) {
	defer func() {
		result := "ok"
		if err != nil {
			result = "failed"
		}
		s.sent.WithLabelValues(result).Inc()
	}()
	if s.config.Rehearsal {
		return errors.New("nothing is posted from a rehearsal; if this cluster has replaced the real one, see kedge serve --not-a-rehearsal")
	}
	secret, err := s.config.DataKey.Open(hook.Secret)
	if err != nil {
		return fmt.Errorf("the hook must be made again, since its secret is %w", err)
	}
	err = s.postDated(hook.URL, secret, s.config.Now(), body)
	// A receiver refuses a signature whose date is minutes off, and either clock may be the wrong one.
	if errors.Is(err, errRefused) && s.config.StoreNow != nil {
		if other := s.config.StoreNow(); other.Sub(s.config.Now()).Abs() > maxClockGap {
			return s.postDated(hook.URL, secret, other, body)
		}
	}
	return err
}

// Clocks that are within maxClockGap of each other pass or fail together.
const maxClockGap = time.Minute

var errRefused = errors.New("the endpoint answered")

func (s *Service) postDated(address, secret string, date time.Time, body *io.SectionReader) error {
	open := func() io.ReadCloser { return io.NopCloser(io.NewSectionReader(body, 0, body.Size())) }
	signature, err := sign(secret, date.Unix(), open())
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, address, open())
	if err != nil {
		return err
	}
	request.ContentLength = body.Size()
	request.GetBody = func() (io.ReadCloser, error) { return open(), nil }
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Kedge")
	request.Header.Set(SignatureHeader, signature)
	response, err := s.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err // The URL may hold a secret, and errors are logged.
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswerBytes)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%w %d", errRefused, response.StatusCode)
	}
	return nil
}
