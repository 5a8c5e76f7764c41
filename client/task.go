package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/token"
)

// A change is tried up to maxAttempts times, with pauses that double from firstPause.
const (
	maxAttempts = 8
	firstPause  = 100 * time.Millisecond
)

// A change that others keep overtaking is sent anew up to maxRounds times. Each time, one of those has succeeded.
const maxRounds = 256

// Position returns the end of a name's log, whether or not the name has a repository. A request that gives it
// cannot apply late. If the token does not cover the name, it is zero, and the request will be refused with a better reason.
func (c *Client) Position(ctx context.Context, repo string) (uint64, error) {
	now, _, err := c.about(repo).position(ctx, repo)
	return now, err
}

// position also returns the refusal that stood in place of a repository, if there was one.
func (c *Client) position(ctx context.Context, repo string) (_ uint64, absent *Error, _ error) {
	if c.badName != nil {
		return 0, nil, c.badName
	}
	now, err := Call[struct{ Position uint64 }](ctx, c, http.MethodGet, "repos/"+repo, nil, nil)
	// A token that one server refuses may still be good on another, so nothing more is sent with it.
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.isAnswer(false) && !refusal.isShutOut() {
		return refusal.Position, refusal, nil
	}
	return now.Position, nil, err
}

// Create makes an empty repository, named OWNER/NAME. However late the request arrives, it brings back none that was deleted meanwhile.
func (c *Client) Create(ctx context.Context, repo string) error {
	_, err := CallToCreate[struct{}](ctx, c.about(repo), repo, http.MethodPut, "repos/"+repo, nil)
	return err
}

// CallToCreate is [Call] for a route that gives a name a repository. The request does nothing once the name has had another.
// Nor does a fork or an undelete take a later repository of its source's name.
func CallToCreate[T any](ctx context.Context, c *Client, repo, method, path string, body any) (answer T, _ error) {
	from := subjectOf(path)
	if from != path && from != "repos/"+repo {
		c = c.from(strings.TrimPrefix(from, "repos/"))
	}
	now, _, err := c.position(ctx, repo)
	if err != nil {
		return answer, err
	}
	var source struct{ Position uint64 }
	if c.source != nil && c.source.position > 0 {
		source.Position = c.source.position
	} else if c.source != nil {
		source, err = Call[struct{ Position uint64 }](ctx, c, http.MethodGet, from, nil, nil)
		// If the token does not cover the source, the request itself is refused with a better reason.
		if refusal, ok := errors.AsType[*Error](err); ok && (refusal.Position > 0 || refusal.Code == "forbidden") {
			source.Position = refusal.Position
		} else if err != nil {
			return answer, err
		}
	}
	query := sinceQuery(source.Position)
	query.Set("free_since", strconv.FormatUint(now, 10))
	return Call[T](ctx, c, method, path, query, body)
}

// subjectOf returns the path that gives a change's position: its repository's, or else its own.
func subjectOf(path string) string {
	parts := strings.SplitN(path, "/", 4)
	return strings.Join(parts[:min(len(parts), 3)], "/")
}

// sinceQuery names a position, unless that is zero.
func sinceQuery(position uint64) url.Values {
	if position == 0 {
		return url.Values{}
	}
	return url.Values{"since": {strconv.FormatUint(position, 10)}}
}

// Fork makes a repository with the refs of another. It copies no objects, so it is quick whatever their size.
func (c *Client) Fork(ctx context.Context, parent, child string) error {
	_, err := c.ForkWith(ctx, parent, child, ForkOptions{})
	return err
}

// ForkOptions say how a fork differs from its parent.
type ForkOptions struct {
	// Settings has the API's names. It and Hooks need admin access to the fork.
	Settings map[string]any `json:"settings,omitempty"`
	Hooks    []Hook         `json:"hooks,omitempty"`
	// DefaultBranchOnly leaves out every other ref, but not their objects.
	DefaultBranchOnly bool `json:"default_branch_only,omitempty"`
	// LifetimeSeconds, unless zero, is how long after it is made the fork is deleted.
	LifetimeSeconds int64 `json:"lifetime_seconds,omitempty"`
}

// A Hook is a webhook. The server gives it its ID, and a Secret if it has none.
type Hook struct {
	ID     string `json:"id,omitempty"`
	URL    string `json:"url"`
	Secret string `json:"secret,omitempty"`
	// Ref is a ref name, or a prefix followed by *. Empty means all.
	Ref string `json:"ref,omitempty"`
}

// ForkWith is Fork with options, in one step. It returns the fork's hooks.
func (c *Client) ForkWith(ctx context.Context, parent, child string, o ForkOptions) ([]Hook, error) {
	request := struct {
		Name string `json:"name"`
		ForkOptions
	}{child, o}
	answer, err := CallToCreate[struct{ Hooks []Hook }](ctx, c.about(parent).about(child), child, http.MethodPost, "repos/"+parent+"/forks", request)
	return answer.Hooks, err
}

// Forks yields the names of those of a repository's forks that the token covers, in order. An error ends it.
func (c *Client) Forks(ctx context.Context, parent string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for fork, err := range pages[struct{ Name string }](ctx, c.about(parent), "repos/"+parent+"/forks", "forks", nil) {
			if !yield(fork.Name, err) {
				return
			}
		}
	}
}

// Delete deletes a repository. An administrator can undo that for seven times the retention window.
// However late the request arrives, it destroys no change that was made after the call had ended.
func (c *Client) Delete(ctx context.Context, repo string) error {
	_, err := CallSince[struct{}](ctx, c.about(repo), http.MethodDelete, "repos/"+repo, nil)
	return err
}

// CallSince is [Call] for a route that takes since. It first reads the position of the path's repository, or else
// of the path itself, as for hooks and limits. However late the request then arrives, it undoes no newer change.
// Flags are parameters to turn on.
func CallSince[T any](ctx context.Context, c *Client, method, path string, body any, flags ...string) (answer T, _ error) {
	now, err := Call[struct{ Position uint64 }](ctx, c, http.MethodGet, subjectOf(path), nil, nil)
	if err != nil {
		return answer, err
	}
	query := sinceQuery(now.Position)
	for _, flag := range flags {
		query.Set(flag, "true")
	}
	for round := 1; ; round++ {
		answer, err = Call[T](ctx, c, method, path, query, body)
		refusal, _ := errors.AsType[*Error](err)
		if refusal == nil || !refusal.Overtaken || method != http.MethodDelete || round == maxRounds {
			return answer, err
		}
		// The pause lets a deletion through in a busy repository.
		query.Set("since", strconv.FormatUint(refusal.Position, 10))
		query.Set("pause", "true")
	}
}

// Narrow returns a token that allows less than the client's own. What the scope leaves out is inherited.
func (c *Client) Narrow(ctx context.Context, scope token.Scope, life time.Duration) (string, error) {
	request := struct {
		token.Scope
		Seconds int64 `json:"ttl_seconds"`
	}{scope, max(1, int64(life.Seconds()))}
	minted, err := Call[struct{ Token string }](ctx, c, http.MethodPost, "tokens", nil, request)
	return minted.Token, err
}

// ErrUnconfirmed means that a revocation is stored, and binds every server within 30 s, but that a change
// which the token has already sent may still apply. Repeat the call until it succeeds.
var ErrUnconfirmed = errors.New("the revocation is stored, but a change that the token has already sent may still apply")

// Revoke ends a token, and all that were narrowed from it. It returns nil only once they can change nothing more. See [ErrUnconfirmed].
func (c *Client) Revoke(ctx context.Context, text string) error {
	done, err := Call[Owner](ctx, c, http.MethodPost, "tokens/revoke", nil, map[string]string{"token": text})
	if err == nil && done.Unheard > 0 {
		return fmt.Errorf("%w: %d of the servers did not confirm it", ErrUnconfirmed, done.Unheard)
	}
	return err
}

// A Commit asks for a commit on a branch, which is made if need be.
type Commit struct {
	Branch string `json:"branch"`
	// Base is the commit that the files were read from. If it is empty, they overwrite whatever the branch has.
	// Giving it keeps the commit from overwriting another's change. The gain was not measured. It is off because only
	// the caller knows what it read. Give it whenever others write the branch.
	Base    string `json:"base,omitempty"`
	Message string `json:"message"`
	Files   []File `json:"files,omitempty"`
	// Patch is the output of git diff. Like all the text here it must be UTF-8. ExactPatch, in its place, need not be.
	Patch      string `json:"patch,omitempty"`
	ExactPatch []byte `json:"patch_base64,omitzero"`
	// Key makes it safe to repeat the call, for an hour. It defaults to a random one. After a refusal, even a limit's, use a new one.
	Key string `json:"idempotency_key,omitempty"`
}

// A File is written, unless Delete is set. An empty one needs Content that is not nil.
type File struct {
	Path string `json:"path,omitempty"`
	// ExactPath takes the place of a Path that is not UTF-8, or has a backslash.
	ExactPath []byte `json:"path_base64,omitzero"`
	Content   []byte `json:"content_base64,omitzero"`
	Delete    bool   `json:"delete,omitempty"`
	// Mode is "100644", "100755" or "120000". It defaults to the file's present one.
	Mode string `json:"mode,omitempty"`
}

// A Landing asks for a source to be merged into a branch.
type Landing struct {
	// Source is a ref or a commit of SourceRepo, which defaults to the target's repository.
	Source     string `json:"source"`
	SourceRepo string `json:"source_repo,omitempty"`
	Target     string `json:"target"`
	// Strategy is "merge", which is the default, "rebase", "squash" or "fast-forward".
	Strategy string `json:"strategy,omitempty"`
	// Old, unless empty, is the commit that the target must be at.
	// Giving it ensures that nothing has landed since the caller looked. The gain was not measured. It is off because
	// on a busy branch the landing would mostly be refused. Give it if the change was tested against just that commit.
	// See journal/decisions/landing.md for what it costs to name a busy branch's value.
	Old     string `json:"old,omitempty"`
	Message string `json:"message,omitempty"`
	// Key is as for a [Commit].
	Key string `json:"idempotency_key,omitempty"`
}

// Committed is a branch's new value, and the position in the repository's log at which it got it.
type Committed struct {
	Position uint64 `json:"position"`
	Ref      string `json:"ref"`
	ID       string `json:"id"`
	// Unchanged says that a landing changed nothing. If its source had landed before, that was as the commit LandedAs.
	Unchanged bool   `json:"unchanged,omitempty"`
	LandedAs  string `json:"landed_as,omitempty"`
	// Source is only in the answer to a landing that waits.
	Source string `json:"source,omitempty"`
}

// Commit commits files. It tries again until it knows the outcome, for some seconds, and commits at most once.
func (c *Client) Commit(ctx context.Context, repo string, commit Commit) (Committed, error) {
	commit.Key = cmp.Or(commit.Key, rand.Text())
	return untilCurrent(&commit.Key, new(""), func() (Committed, error) { return c.change(ctx, repo, "commits", commit) })
}

// Land merges on the server, and tries again as Commit does. A conflict is an [*Error] that has the paths.
func (c *Client) Land(ctx context.Context, repo string, landing Landing) (Committed, error) {
	landing.Key = cmp.Or(landing.Key, rand.Text())
	return untilCurrent(&landing.Key, &landing.Source, func() (Committed, error) {
		return c.from(landing.SourceRepo).change(ctx, repo, "merges", landing)
	})
}

// untilCurrent sends an overtaken change anew, from a new position. A caller that has given up sends nothing more.
// Each key follows from the one before, so a repeat of the call meets the same keys, and the same answer.
func untilCurrent(key, source *string, send func() (Committed, error)) (Committed, error) {
	for round := 1; ; round++ {
		done, err := send()
		refusal, _ := errors.AsType[*Error](err)
		if refusal == nil || !refusal.Overtaken || round == maxRounds {
			return done, err
		}
		sum := sha256.Sum256([]byte(*key))
		*key = hex.EncodeToString(sum[:])
		*source = cmp.Or(refusal.Source, *source)
	}
}

// change repeats a request until it is answered. Until then, any attempt may have applied.
// All attempts name one position, so that none passes for a new request.
func (c *Client) change(ctx context.Context, repo, route string, request any) (done Committed, _ error) {
	c = c.about(repo)
	_, isKeyless := request.(Check)
	var query url.Values
	isDoubted := false
	for attempt := 1; ; attempt++ {
		var err error
		if query == nil {
			query, err = c.dateChange(ctx, repo)
		}
		if err == nil {
			header := http.Header{"Idempotency-Final": {"true"}}
			if done, err = decode[Committed](c.open(ctx, http.MethodPost, "repos/"+repo+"/"+route, query, header, request)); err == nil {
				return done, nil
			}
		}
		refusal, _ := errors.AsType[*Error](err)
		isUnanswered := refusal == nil || refusal.Code == codeUnknown
		// Access that was good a moment ago may also have been good for a copy of the request, which a proxy has sent.
		hasEnded := refusal != nil && refusal.isShutOut()
		isDoubted = isDoubted || (query != nil && (isUnanswered || hasEnded))
		isAnswered := refusal != nil && refusal.isAnswer(isDoubted)
		if (query != nil && !isAnswered) || (isDoubted && isKeyless) {
			err = &Error{Status: http.StatusGatewayTimeout, Code: codeUnknown, Message: "the change may or may not have been made: " + err.Error(), Cause: refusal}
		}
		if isAnswered || hasEnded || attempt == maxAttempts {
			return done, err
		}
		select {
		case <-time.After(firstPause << (attempt - 1)):
		case <-ctx.Done():
			return done, errors.Join(err, ctx.Err())
		}
	}
}

// dateChange returns the query that keeps a change from applying late. None could, for a name that was never used.
func (c *Client) dateChange(ctx context.Context, repo string) (url.Values, error) {
	switch now, absent, err := c.position(ctx, repo); {
	case err != nil:
		return nil, err
	case now == 0 && absent != nil && absent.Status == http.StatusNotFound:
		return nil, absent
	default:
		return sinceQuery(now), nil
	}
}

// isShutOut reports whether a refusal is of all that the token asks there, by its end or by a suspension.
func (e *Error) isShutOut() bool { return e.Code == "unauthenticated" || e.Suspended }

// isAnswer reports whether a refusal ends a call. If an earlier attempt had no answer, only the answer to its key does.
func (e *Error) isAnswer(isDoubted bool) bool {
	switch {
	case e.Status == http.StatusTooManyRequests:
		return false
	case e.Status >= http.StatusInternalServerError:
		return e.Code == "damaged" && !isDoubted
	case e.Code == "unauthenticated", e.Code == "forbidden", e.Code == "over_limit":
		return !isDoubted || e.Position > 0
	}
	return true
}
