package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

// maxRateCommits is how far a branch gets from the default one before it starts again. That bounds the generator's memory.
const maxRateCommits = 3

// A Sender is a way to send a change.
type Sender string

// The senders, from the costliest to the cheapest.
const (
	// ByGit connects, is challenged, lists and posts.
	ByGit Sender = "git"
	// ByLibrary lists and posts on a connection that it keeps, and sends its token unasked.
	ByLibrary Sender = "library"
	// ByPost is ByLibrary with no listing.
	ByPost Sender = "post"
	// ByAPI commits a file through the JSON API, with an idempotency key.
	ByAPI Sender = "api"
)

// Rate replaces the agents' mixed pushes with commits of one file, which are cheap enough to make by the ten thousand a second.
type Rate struct {
	By Sender `json:"by"`
	// NoiseBytes, unless zero, is the size of the file, which then does not compress.
	NoiseBytes int `json:"noise_bytes"`
	// FetchShare of the pushes are fetched through another server. NewShare of them leave their branch for a new one.
	FetchShare float64 `json:"fetch_share"`
	NewShare   float64 `json:"new_share"`
	// Keep leaves the run's branches in the repository.
	Keep bool `json:"keep"`
}

// refusal is the kind under which the time to a push's refusal is recorded.
const refusal report.Kind = "refusal"

// errUnknown is the cause of every push of a [Rate] whose client cannot tell whether it applied.
var errUnknown = errors.New("unknown outcome")

// ratePush has the agent that has been idle longest push a commit.
func (r *run) ratePush(ctx context.Context, due time.Time, random *rand.Rand) {
	rate, b := r.load.Rate, r.branches.takeInTurn()
	defer r.branches.giveBack(b)
	if b.tip != nil && random.Float64() < rate.NewShare {
		r.branches.leave(b, b.tip)
	}
	through, other := r.servers.drawPair(random)
	commit, err := r.sendChange(ctx, random, through, b)
	if _, answered := errors.AsType[*client.StatusError](err); errors.Is(err, errUnanswered) && !answered {
		err = fmt.Errorf("%w: %w", errUnknown, err)
		r.branches.leave(b, commit)
	}
	pushed := ended(err)
	r.record(due, pushed, r.servers.withOthers(report.Push, report.OthersPush, through)...)
	r.blame(report.Push, err)
	if err != nil && !errors.Is(err, errUnknown) {
		r.record(due, outcome{at: pushed.at}, refusal)
	}
	if err != nil {
		return
	}
	if b.tip = commit; rate.By != ByAPI && random.Float64() < rate.FetchShare {
		fetched := r.ask(ctx, other, query{kind: report.Fetch, view: b.view, ref: b.ref, Fetch: gen.Fetch{Want: commit, Have: commit.Parent}})
		r.record(pushed.at, fetched, report.Fetch)
		r.record(due, fetched, report.Loop)
		r.blame(report.Fetch, fetched.err)
	}
}

// followerGap is well within the time after which a server that nobody uses stops following.
const followerGap = 3 * time.Second

// keepFollowing lists one agent's refs now and then on each server that is only to follow.
func (r *run) keepFollowing(ctx context.Context) {
	for at := r.start; r.load.Followers > 0 && at.Before(r.end) && sleepUntil(ctx, at); at = at.Add(followerGap) {
		for server := r.servers.firstFollower; server < len(r.Cluster.Servers); server++ {
			r.work.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, r.load.Timeout)
				defer cancel()
				s := r.remote(server, r.branches.all[0].view).Open(ctx)
				defer r.generator.close(s)
				r.blame("a follower's listing", s.ListForPush(client.Find("", new(wire.ID))))
			})
		}
	}
}

// sendChange returns the branch's next commit, if that is known, even with an error.
func (r *run) sendChange(ctx context.Context, random *rand.Rand, server int, b *branch) (*gen.Commit, error) {
	rate := r.load.Rate
	if rate.By == ByAPI {
		return r.commitByAPI(ctx, random, server, b)
	}
	parent := b.tip
	if parent == nil || parent.Above(b.base) >= maxRateCommits {
		b.base = r.acknowledged.Load()
		parent = b.base
	}
	remote := r.remote(server, b.view)
	if rate.By != ByGit {
		remote.Pool = &r.pools[server]
	}
	s := remote.Open(ctx)
	defer r.generator.close(s)
	old := idOf(b.tip)
	if rate.By != ByPost {
		var listed wire.ID
		if err := s.ListForPush(client.Find(b.ref, &listed)); err != nil {
			return nil, fmt.Errorf("list: %w", err)
		} else if listed != old {
			return nil, stale(b.ref, listed, b.tip)
		}
	}
	// It is made only now, so that a refusal costs the generator little.
	commit := r.Model.EditOne(random, parent, rate.NoiseBytes)
	return commit, r.generator.post(s, client.Update{Ref: b.ref, Old: old, New: commit.ID}, commit)
}

// commitByAPI returns a commit of which only the id is known.
func (r *run) commitByAPI(ctx context.Context, random *rand.Rand, server int, b *branch) (*gen.Commit, error) {
	text := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
	change := target.Change{
		Key: text, Branch: strings.TrimPrefix(b.ref, "refs/heads/"), Message: "Note " + text,
		Files: []target.File{{Path: "notes/" + b.view, Content: strings.Repeat(text+"\n", 8)}},
	}
	if b.tip == nil {
		change.Base = r.acknowledged.Load().ID.String()
	}
	remote := r.Cluster.Remote(server, r.Repository)
	remote.Pool = &r.pools[server]
	id, err := change.Commit(ctx, remote)
	status, answered := errors.AsType[*client.StatusError](err)
	// Only a key's repeat would tell what became of a request that ended with 504.
	if err != nil && (!answered || status.Code == http.StatusGatewayTimeout) {
		r.branches.forget(b.ref)
		return nil, fmt.Errorf("%w: %v", errUnanswered, err) //nolint:errorlint // It must not pass for a refusal.
	}
	return &gen.Commit{ID: id}, err
}

// PrintRate describes the run of a [Rate], with a line for each interval and a last one for scripts.
func PrintRate(w io.Writer, r *report.Result) {
	fmt.Fprintln(w, "     s  accepted/s  failed/s  p50 ms  p99 ms  refusals' p99   cores  packs  swaps/s")
	for i, step := range r.Timeline {
		h, seconds := step.Latency.Of(report.Push), r.IntervalSeconds
		passed := report.Histogram{Buckets: h.Buckets, Longest: h.Longest}
		fmt.Fprintf(w, "%6.0f %11.0f %9.0f %7.0f %7.0f %14.0f %7.2f %6.0f %8.0f\n",
			float64(i)*seconds, float64(passed.Count())/seconds, float64(h.Failed)/seconds,
			passed.Millis(0.5), passed.Millis(0.99), step.Latency.Of(refusal).Millis(0.99), step.Usage.CPUSeconds/seconds, step.Usage.Packs, step.Usage.Swaps/seconds)
	}
	for cause, f := range r.Failures {
		fmt.Fprintf(w, "%s: %d, first %s\n", cause, f.Count, f.First)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, note)
	}
	pushes, loops, accepted := r.Latency.Of(report.Push), r.Latency.Of(report.Loop), float64(r.Finished[report.Push])
	if sparse := r.Latency[report.Sparse]; sparse != nil {
		fmt.Fprintf(w, "sparse_per_s=%.0f sparse_p50_ms=%.0f sparse_p99_ms=%.0f sparse_failed=%d\n",
			float64(r.Finished[report.Sparse])/r.Seconds, sparse.Millis(0.5), sparse.Millis(0.99), sparse.Failed)
	}
	fmt.Fprintf(w, "cores_by_server=%.1f\n", r.CoresByServer)
	if r.Followers > 0 && r.Followers <= len(r.CoresByServer) {
		var micros []float64
		for _, cores := range r.CoresByServer[len(r.CoresByServer)-r.Followers:] {
			micros = append(micros, cores*r.Seconds*1e6/accepted)
		}
		fmt.Fprintf(w, "follower_us_per_push=%.1f\n", micros)
	}
	fmt.Fprintf(w, "offered_per_s=%.0f accepted_per_s=%.0f p50_ms=%.0f p99_ms=%.0f loop_p99_ms=%.0f failed=%d failed_fetches=%d unknown=%d wrong=%d "+
		"packs=%.0f push_bytes=%.0f server_cores=%.2f server_us_per_push=%.0f generator_cores=%.2f lag_p99_ms=%.0f "+
		"slow_downs=%d peak_heap_mb=%.0f redirected=%t\n",
		r.OfferedPushes, accepted/r.Seconds, pushes.Millis(0.5), pushes.Millis(0.99), loops.Millis(0.99), pushes.Failed, loops.Failed,
		r.Failures[errUnknown.Error()].Count, r.Failures[report.WrongAnswer].Count, r.Usage.Packs, float64(r.PushedBytes)/accepted,
		r.Usage.CPUSeconds/r.Seconds, r.Usage.CPUSeconds*1e6/accepted, r.GeneratorCores, r.Latency.Of(report.Lag).Millis(0.99),
		r.SlowDowns, r.Usage.HeapBytes/1e6, r.Redirected)
}
