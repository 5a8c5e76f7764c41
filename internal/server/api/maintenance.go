package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/verify"
)

const (
	// collectCall asks the primary to collect. The client's token has been checked, and only its id travels.
	collectCall = "collect"
	// maxJobLineBytes has room for a purge's report on a million forks.
	maxJobLineBytes = 256 << 20
	// primaryTimeout is how long the primary has to accept that.
	primaryTimeout = 3 * time.Second
	// codeNoStorage tells the server that relayed a collection to make it itself. No client sees it.
	codeNoStorage = "no_storage"
)

// Peers is what the API needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Rank(repo string) []cluster.Member
	Stream(ctx context.Context, member cluster.Member, name string, body []byte) (io.ReadCloser, error)
	HandleStream(name string, handler func(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error)
}

type gcOptions struct {
	// These are the switches of kedge repo gc. cmd/kedge/gc.go says what each gains, and why it is off.
	DryRun      bool `json:"dry_run"`
	BreakClones bool `json:"break_clones"`
}

func collectRepo(x *exchange) error {
	var request gcOptions
	if err := x.decodeOptional(&request); err != nil {
		return err
	}
	return collect(x, collection{Repo: x.caller.Repo(), DryRun: request.DryRun || x.flag("dry_run"), BreakClones: request.BreakClones || x.flag("break_clones")})
}

func collect(x *exchange, c collection) error {
	if err := requireLog(x); err != nil {
		return err
	}
	c.Lineage, c.Subject, c.Issued, c.Owner = x.grant.Lineage(), x.grant.Subject, x.grant.Issued, x.caller.GrantToSend().Owner
	if relayed, err := relayToPrimary(x, c); relayed {
		return err
	}
	runJob(x, x.collector(c))
	return nil
}

// A collection is the body of a collectCall.
type collection struct {
	Repo        wal.Repo
	DryRun      bool
	BreakClones bool
	// Purge, unless nil, makes it a purgeCall.
	Purge *maintain.PurgeRequest `json:",omitempty"`
	// The rest is of the client's grant, so that the server which does the work can tell when that is revoked.
	Lineage        []string
	Subject, Owner string
	Issued         int64
}

// grant gives no access. It is nil if the peer has named no token.
func (c collection) grant() *auth.Grant {
	last := len(c.Lineage) - 1
	if last < 0 {
		return nil
	}
	return &auth.Grant{ID: c.Lineage[last], Parents: c.Lineage[:last], Subject: c.Subject, Issued: c.Issued, Owner: c.Owner}
}

func (c collection) call() string {
	if c.Purge != nil {
		return purgeCall
	}
	return collectCall
}

// collector is called when the request arrives, even if the job is to run only should the primary fail.
func (h *Handler) collector(c collection) job[any] {
	askedAt := time.Now()
	return func(ctx context.Context, progress func(string)) (any, error) {
		if c.Purge != nil {
			return h.purge(ctx, c, progress)
		}
		o := maintain.Options{DryRun: c.DryRun, BreakClones: c.BreakClones}
		return h.Maintain.GCAskedAt(ctx, c.Repo, o, askedAt, progress)
	}
}

// collectForPeer answers with the lines that the peer's client is to get.
func (h *Handler) collectForPeer(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error {
	var c collection
	if err := json.Unmarshal(body, &c); err != nil {
		return err
	}
	if primary, elsewhere := h.Maintain.Primary(c.Repo); elsewhere && primary != from {
		if answer, err := h.Peers.Stream(ctx, primary, c.call(), body); err == nil {
			defer answer.Close()
			_, err = io.Copy(w, answer)
			return err
		}
	} else if elsewhere {
		return nil // A peer that gets no answer collects by itself.
	}
	ctx, _ = access.WithAnswer(h.AsUpkeep(ctx))
	defer cost.Of(ctx).Pause()
	x := &exchange{Handler: h, ctx: ctx, r: &http.Request{Pattern: c.call(), URL: &url.URL{Path: string(c.Repo)}}}
	x.grant = c.grant()
	work := func(ctx context.Context, progress func(string)) (any, error) {
		report, err := h.collector(c)(ctx, progress)
		if errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, replica.ErrUnconfirmed) || errors.Is(err, replica.ErrUnknown) {
			err = &Error{Status: http.StatusServiceUnavailable, Code: codeNoStorage, Message: x.explain(err).Message}
		}
		return report, err
	}
	streamJob(x, work, func(line []byte) { _, _ = w.Write(line) }) // If the peer has gone, the context ends.
	return nil
}

// requireLog fails if the repository never existed. A deleted one passes.
func requireLog(x *exchange) error {
	hasLog, err := x.caller.HasLog(x.ctx)
	if err == nil && !hasLog {
		err = cmp.Or(commit.CheckNoLostLog(x.ctx, x.Bucket, x.caller.Repo()), jobs.ErrNoRepository)
	}
	if errors.Is(err, wal.ErrLostIndex) {
		x.Maintain.Verifier.Metrics.DamageFound.Inc()
	}
	return err
}

// relayToPrimary has the first-ranked server run a job, or the primary that it has chosen, where no background
// repack can race with it, and reports whether that server accepted it. If that server
// then fails, the job runs here, on the same answer. A job that runs in both places only wastes work.
func relayToPrimary(x *exchange, c collection) (bool, error) {
	if x.Peers == nil {
		return false, nil
	}
	primary, elsewhere := x.Maintain.Primary(x.caller.Repo())
	if !elsewhere {
		primary = x.Peers.Rank(string(x.caller.Repo()))[0]
	}
	if primary == x.Peers.Self() {
		return false, nil
	}
	here := x.collector(c)
	ctx, cancel := x.untilStopped()
	defer cancel()
	watchdog := time.AfterFunc(primaryTimeout, cancel)
	defer watchdog.Stop()
	body, _ := json.Marshal(c) // It has only strings and flags.
	cost.Of(ctx).Pause()
	answer, err := x.Peers.Stream(ctx, primary, c.call(), body)
	if err != nil {
		return false, nil
	}
	defer answer.Close()
	x.w.Stream(jobLinesType)
	lines := bufio.NewScanner(answer)
	lines.Buffer(nil, maxJobLineBytes)
	for watchdog.Reset(3 * keepAliveGap); lines.Scan(); watchdog.Reset(3 * keepAliveGap) {
		var line JobLine[struct{}]
		if json.Unmarshal(lines.Bytes(), &line) != nil || isServersOwn(line.Error) {
			break
		}
		// A server whose disk has stalled goes on saying that it is alive.
		if line == (JobLine[struct{}]{}) && !slices.Contains(x.Peers.Rank(string(x.caller.Repo())), primary) {
			break
		}
		if err := x.w.Send([]byte(x.hideAncestors(lines.Text()) + "\n")); err != nil || line.Report != nil || line.Error != nil {
			return true, err
		}
	}
	cancel()
	if x.working.Err() != nil {
		last, _ := json.Marshal(JobLine[struct{}]{Error: errStopping})
		return true, x.w.Send(append(last, '\n'))
	}
	if x.ctx.Err() == nil {
		streamJob(x, here, func(line []byte) { _ = x.w.Send(line) }) // If the client has gone, the context ends.
	}
	return true, nil
}

// isServersOwn reports whether a job may have failed only because its server is stopping, or is cut off from storage.
func isServersOwn(e *Error) bool {
	return e != nil && slices.Contains([]string{errStopping.Code, CodeUnknown, codeNoStorage}, e.Code) && e.Message != cost.ErrBusy.Error()
}

func verifyRepo(x *exchange) error {
	if err := x.decodeNothing(); err != nil {
		return err
	}
	if err := requireLog(x); err != nil {
		return err
	}
	runJob(x, func(ctx context.Context, progress func(string)) (verify.Verification, error) {
		v, err := x.Maintain.Verifier.Verify(ctx, x.caller.Repo(), progress)
		if errors.Is(err, jobs.ErrDamaged) {
			err = &Error{Status: http.StatusInternalServerError, Code: CodeDamaged, Message: x.hideAncestors(err.Error())}
		}
		return v, err
	})
	return nil
}

func sweepBucket(x *exchange) error {
	if err := x.decodeNothing(); err != nil {
		return err
	}
	if !x.grant.Allows("*", auth.Admin) {
		return problem(http.StatusForbidden, "a sweep needs admin access to all repositories")
	}
	if err := x.requireAllRefs(); err != nil {
		return err
	}
	rate := maintain.DefaultSweepRate
	if text := x.query.Get("rate"); text != "" {
		rate, _ = strconv.Atoi(text)
		if rate <= 0 {
			return invalid("rate must be a positive number of repositories a second")
		}
	}
	runJob(x, func(ctx context.Context, progress func(string)) (maintain.SweepReport, error) {
		return x.Maintain.SweepAll(ctx, float64(rate), progress)
	})
	return nil
}
