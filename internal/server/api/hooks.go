package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/webhook"
)

const (
	maxURLBytes    = 2048
	minSecretBytes = 16
	maxSecretBytes = 256
	// lookupTime bounds all the lookups of one listing.
	lookupTime = 2 * time.Second
)

// A NewHook asks for a repository's events to be sent to a URL.
type NewHook struct {
	URL string `json:"url"`
	// Secret is generated if it is empty.
	Secret string `json:"secret,omitempty"`
	Ref    string `json:"ref,omitempty"`
}

// A Hook is a webhook. It has more to send while Pending is true.
type Hook struct {
	ID      string       `json:"id"`
	URL     string       `json:"url"`
	Ref     string       `json:"ref,omitempty"`
	Cursor  wal.Position `json:"cursor"`
	Pending bool         `json:"pending"`
}

// A ListedHook has a Problem if it is pending, and nothing can be posted to it.
type ListedHook struct {
	Hook
	Problem string `json:"problem,omitempty"`
}

// Hooks is all of a repository's webhooks.
type Hooks struct {
	Position wal.Position `json:"position"`
	Hooks    []ListedHook `json:"hooks"`
}

// A CreatedHook is the only answer that shows a secret.
type CreatedHook struct {
	Position wal.Position `json:"position"`
	Hook
	Secret string `json:"secret"`
}

func (n NewHook) check() (hook wal.Hook, err error) {
	hook = wal.Hook{URL: n.URL, Secret: cmp.Or(n.Secret, rand.Text())}
	switch target := webURL(n.URL); {
	case target == nil:
		return hook, errURL
	case target.User != nil:
		return hook, invalid("url may not hold a user or password; check the signature instead")
	case len(hook.Secret) < minSecretBytes || len(hook.Secret) > maxSecretBytes:
		return hook, invalid("secret must have %d to %d bytes, or be left out", minSecretBytes, maxSecretBytes)
	case n.Ref != "":
		hook.Pattern, err = checkPattern(n.Ref)
	}
	return hook, err
}

// seal returns the secret of a checked hook as the log has it, unless no server would ever post the hook's events.
// Under any key but the cluster's, none could sign them.
func (x *exchange) seal(hook wal.Hook) (string, error) {
	if x.DataKey == nil {
		return "", invalid("only a server has the key that seals a webhook's secret: give --server and --token in place of --bucket")
	}
	if !x.PrivateHooks && webhook.IsPlainlyPrivate(webURL(hook.URL).Hostname()) {
		return "", invalid("url has a private address, to which nothing would be posted: use a public one, or have the servers started with --webhook-private")
	}
	return x.DataKey.Seal(hook.Secret), nil
}

func createHook(x *exchange) error {
	var request NewHook
	if err := x.decode(&request); err != nil {
		return err
	}
	hook, err := request.check()
	if err != nil {
		return err
	}
	secret := hook.Secret
	if hook.Secret, err = x.seal(hook); err != nil {
		return err
	}
	verdict, err := x.propose(ifAlive(func(s *wal.State) (_ wal.Entry, err error) {
		if len(s.OwnHooks()) >= wal.MaxHooks {
			return wal.Entry{}, refusal(wal.Verdict{Code: wal.Full, Position: s.Position})
		}
		hook.ID, err = webhook.Mark(x.ctx, x.Bucket, s)
		return wal.Entry{Subscribe: &wal.Subscribe{Hook: hook}}, err
	}))
	if err != nil {
		return err
	}
	created := Hook{ID: hook.ID, URL: hook.URL, Ref: hook.Pattern, Cursor: verdict.Position}
	return x.reply(http.StatusCreated, CreatedHook{verdict.Position, created, secret})
}

// findProblems takes the URLs of some hooks, by their Problem. It sets that if nothing can be posted there.
func (x *exchange) findProblems(urls map[*string]string) {
	if x.PrivateHooks || len(urls) == 0 {
		return
	}
	cost.Of(x.ctx).Pause()
	ctx, cancel := context.WithTimeout(x.ctx, lookupTime)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(wal.MaxHooks)
	for problem, address := range urls {
		lookups.Go(func() error {
			if target := webURL(address); target != nil && webhook.HasNoPublicAddress(ctx, target.Hostname()) {
				*problem = "nothing is posted, since its host is private or unknown: use a public one, or have the servers started with --webhook-private"
			}
			return nil
		})
	}
	_ = lookups.Wait()
}

func listHooks(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		answer := Hooks{r.Now.Position, []ListedHook{}}
		for _, h := range r.Now.OwnHooks() {
			answer.Hooks = append(answer.Hooks, ListedHook{Hook: Hook{h.ID, h.URL, h.Pattern, h.Cursor, h.Cursor < r.Now.Changed}})
		}
		problems := map[*string]string{}
		for i, h := range answer.Hooks {
			if h.Pending {
				problems[&answer.Hooks[i].Problem] = h.URL
			}
		}
		x.findProblems(problems)
		return x.reply(http.StatusOK, answer)
	})
}

func deleteHook(x *exchange) error {
	id := x.r.PathValue("id")
	verdict, err := x.propose(func(s *wal.State) (wal.Entry, error) {
		if hook, ok := s.Hook(id); !ok || hook.Shared != "" {
			return wal.Entry{}, problem(http.StatusNotFound, "hook not found")
		}
		return wal.Entry{Unsubscribe: &wal.Unsubscribe{ID: id}}, nil
	})
	if err != nil {
		return err
	}
	_ = x.Bucket.Delete(x.ctx, x.caller.Repo().HookKey(id)) // If this fails, package webhook deletes the marker later.
	return x.reply(http.StatusOK, Logged{verdict.Position})
}
