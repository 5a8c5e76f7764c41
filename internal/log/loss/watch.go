package loss

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	suspectCall = "suspect-file"
	// tellTimeout bounds how long the request that finds a loss waits for the peers to hear of it.
	tellTimeout = time.Second
	// recheckGap is how often the bucket is asked again when no push asks.
	recheckGap = 5 * time.Second
	// maxChecks bounds the files that one caller asks about at once.
	maxChecks = 32
)

// Config is what a Watch depends on.
type Config struct {
	Bucket bucket.Bucket
	Peers  commit.Peers
	// Open must do no I/O. A log stays open while one of its files is in question, so
	// that the server keeps what may be the only copy.
	Open func(wal.Repo) Log
	// Keep, unless nil, spares what the server has of a lost file from eviction. It must do no I/O either.
	// The question is for [Watch.Hear], after a restart.
	Keep func(s Suspect, question []byte) (release func())
	Log  *slog.Logger
}

// A Watch is the files that one server suspects or knows to be lost.
type Watch struct {
	config Config
	ctx    context.Context
	checks singleflight.Group
	// found has each [extent] that was doubted only as a leftover, and whether the bucket has since shown it.
	found sync.Map

	mu sync.Mutex
	// byOwner has the files in question by [wal.OwnerOf] their keys, and then by [question.id].
	byOwner map[wal.Repo]map[string]file
}

// A question asks whether a repository has lost a file. Sent to a peer it is a hint,
// which the peer checks for itself.
type question struct {
	Repo wal.Repo
	Suspect
}

func (q question) id() string { return string(q.Repo) + " " + q.Link.Name() }

func (q question) encode() []byte {
	data, _ := json.Marshal(q) // It has nothing that JSON lacks.
	return data
}

type file struct {
	question
	log Log
	// release, unless nil, ends [Config.Keep].
	release func()
	// told says that the suspicion came from a peer, and lost that the rule has confirmed it.
	told, lost bool
}

// NewWatch returns a Watch that works until ctx ends.
func NewWatch(ctx context.Context, config Config) *Watch {
	w := &Watch{config: config, ctx: ctx, byOwner: map[wal.Repo]map[string]file{}}
	config.Peers.Handle(suspectCall, func(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
		return nil, w.Hear(body)
	})
	return w
}

// Hear takes up a loss that a peer or an earlier run has found, and keeps the file until it has been checked. It does no I/O.
func (w *Watch) Hear(encoded []byte) error {
	var q question
	if err := json.Unmarshal(encoded, &q); err != nil || (q.Start != q.End && !q.Link.Valid()) {
		return errors.New("malformed question")
	}
	w.note(file{question: q, told: true})
	return nil
}

// Judge returns an [*Error] if a read that [Doubt] has marked failed because of a loss.
// Otherwise it returns the read's own error. A reader that has gone starts no check, which
// would open the replica that has just been dropped.
func (w *Watch) Judge(ctx context.Context, repo wal.Repo, err error) error {
	if d, ok := errors.AsType[doubt](err); ok && ctx.Err() == nil {
		if verdict := w.check(ctx, question{repo, d.suspect}); Is(verdict) {
			return verdict
		}
	}
	return err
}

// Suspect has a file looked for before the next push. It does no I/O.
func (w *Watch) Suspect(repo wal.Repo, s Suspect) { w.note(file{question: question{repo, s}}) }

// SuspectOnce is Suspect for a file that an earlier run has left in the cache, unless it has since been found in the bucket.
// Every fork of a repository asks about the same ones.
func (w *Watch) SuspectOnce(repo wal.Repo, link bucket.Link) {
	if found, _ := w.found.LoadOrStore(extentOf(link), false); !found.(bool) {
		w.Suspect(repo, Suspect{Link: link})
	}
}

// An extent is a key, and a length that its object must have.
type extent struct {
	key string
	end int64
}

func extentOf(link bucket.Link) extent { return extent{link.Key, link.Offset + link.Size} }

// AdmitPush fails unless every file in question on which a push to base would depend
// turns out to be in the bucket. With no file in question it asks nothing.
func (w *Watch) AdmitPush(ctx context.Context, base *wal.State) error {
	var questions []question
	for _, a := range base.Lineage() {
		for _, f := range w.files(a.Repo) {
			if f.Repo == base.Repo {
				if pushNeeds(base, f.Link) {
					questions = append(questions, f.question)
				}
				continue
			}
			// A parent and its forks share files, whichever of them has come to doubt one.
			for _, link := range liveLinks(base, f.Link.Key) {
				questions = append(questions, question{base.Repo, f.within(link)})
			}
		}
	}
	return w.checkAll(ctx, questions)
}

// liveLinks returns the ref tables and packs that a living repository has in a file.
func liveLinks(s *wal.State, key string) (links []bucket.Link) {
	if s.Life != wal.Alive {
		return nil
	}
	for _, p := range s.Packs {
		if p.Link.Key == key {
			links = append(links, p.Link)
		}
	}
	if i := slices.IndexFunc(s.Tables, hasKey(key)); i >= 0 {
		links = append(links, s.Tables[i])
	}
	return links
}

func hasKey(key string) func(bucket.Link) bool {
	return func(link bucket.Link) bool { return link.Key == key }
}

// pushNeeds reports whether a push to base could not be read back without one of its log's
// files. That is so of all but history, and what is kept only for deleted repositories.
func pushNeeds(base *wal.State, link bucket.Link) bool {
	switch {
	case len(liveLinks(base, link.Key)) > 0:
		return true
	case isPack(link):
		return base.Life == wal.Alive && !slices.ContainsFunc(base.PackLinks(), hasKey(link.Key))
	case base.Life == wal.Alive && base.Base >= base.Born: // Else a cold start reads a deleted one's tables.
		for _, deleted := range base.DeletedRefs {
			if slices.ContainsFunc(deleted.Tables, hasKey(link.Key)) {
				return false
			}
		}
	}
	return !isHistory(link)
}

func isHistory(link bucket.Link) bool { return strings.HasSuffix(link.Key, string(wal.KindHistory)) }

// Lost counts the files that were lost when they were last looked for.
func (w *Watch) Lost() int64 {
	lost := map[string]bool{}
	for _, owner := range w.owners() {
		for _, f := range w.files(owner) {
			if f.lost {
				lost[f.Link.Key] = true
			}
		}
	}
	return int64(len(lost))
}

// Empty reports whether no file is either lost or suspected.
func (w *Watch) Empty() bool { return len(w.owners()) == 0 }

// Run looks for the files in question again and again, until the Watch ends.
func (w *Watch) Run() {
	for clock.Sleep(w.ctx, recheckGap) {
		for _, owner := range w.owners() {
			w.recheck(owner)
		}
	}
}

// recheck also has one server tell again of one loss of each repository, for peers that have started since.
func (w *Watch) recheck(owner wal.Repo) {
	var questions []question
	for _, f := range w.files(owner) {
		questions = append(questions, f.question)
	}
	_ = w.checkAll(w.ctx, questions) // Each verdict has been noted.
	told := map[wal.Repo]bool{}
	for _, f := range w.files(owner) {
		if f.lost && !isHistory(f.Link) && !told[f.Repo] && w.config.Peers.Rank(string(f.Repo))[0] == w.config.Peers.Self() {
			told[f.Repo] = true
			w.tell(f.question)
		}
	}
}

func (w *Watch) owners() []wal.Repo {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Sorted(maps.Keys(w.byOwner))
}

func (w *Watch) files(owner wal.Repo) (files []file) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(w.byOwner[owner])) {
		files = append(files, w.byOwner[owner][id])
	}
	return files
}

func (w *Watch) checkAll(ctx context.Context, questions []question) error {
	if len(questions) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxChecks)
	asked := map[string]bool{}
	for _, q := range questions {
		if text := string(q.encode()); !asked[text] {
			asked[text] = true
			group.Go(func() error { return w.check(ctx, q) })
		}
	}
	return group.Wait()
}

// inCheck marks the context of a check, whose reads of the log may fail and be checked in turn.
type inCheck struct{}

// check applies the rule. Callers may join a check that is under way, since it reads first the
// file and then the index for itself. A check joins no other, as two could wait for each other.
func (w *Watch) check(ctx context.Context, q question) error {
	if ctx.Value(inCheck{}) != nil {
		return w.answer(ctx, q)
	}
	verdict := w.checks.DoChan(string(q.encode()), func() (any, error) {
		return nil, w.answer(context.WithValue(w.ctx, inCheck{}, true), q)
	})
	select {
	case v := <-verdict:
		return v.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// answer applies the rule and notes its verdict.
func (w *Watch) answer(ctx context.Context, q question) error {
	log := w.config.Open(q.Repo)
	defer log.Close()
	err := w.decide(ctx, q.Repo, log, q.Suspect)
	if err == nil {
		w.forget(q)
	}
	// The loss may be of another file, which kept the rule from being applied to this one.
	if lost, ok := errors.AsType[*Error](err); ok && lost.Link.Name() == q.Link.Name() {
		if news := w.note(file{question: q, lost: true}); news {
			w.tell(q)
		}
	}
	return err
}

// note reports whether f is a loss that this server has just found by itself. Only then
// does it tell its peers, so that they do not all tell each other.
func (w *Watch) note(f file) (news bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	owner := wal.OwnerOf(f.Link.Key)
	if w.byOwner[owner] == nil {
		w.byOwner[owner] = map[string]file{}
	}
	old, known := w.byOwner[owner][f.id()]
	if f.log = old.log; !known {
		f.log = w.config.Open(f.Repo)
	}
	f.release = old.release
	if (f.lost || f.told) && !old.lost && w.config.Keep != nil {
		f.release = w.config.Keep(f.Suspect, f.encode())
		if old.release != nil {
			go old.release() // It may do I/O.
		}
	}
	if f.lost && !old.lost {
		w.config.Log.Error("the bucket has lost a file; see kedge repair --help", "repo", f.Repo, "key", f.Link.Key)
	}
	if f.lost || !known || (f.told && !old.lost) {
		w.byOwner[owner][f.id()] = f
	}
	return f.lost && !old.lost && !old.told
}

// forget ends a question, but not one about other bytes of the file.
func (w *Watch) forget(q question) {
	owner := wal.OwnerOf(q.Link.Key)
	w.mu.Lock()
	f, known := w.byOwner[owner][q.id()]
	if known && f.Start == q.Start && f.End == q.End {
		delete(w.byOwner[owner], q.id())
		defer f.log.Close()
		if f.release != nil {
			defer f.release()
		}
	}
	if len(w.byOwner[owner]) == 0 {
		delete(w.byOwner, owner)
	}
	w.mu.Unlock()
}

// tell stops the peers' pushes too. With warm replicas, they would never read the file.
func (w *Watch) tell(q question) {
	ctx, cancel := context.WithTimeout(w.ctx, tellTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range w.config.Peers.Rank(string(q.Repo)) {
		if peer != w.config.Peers.Self() {
			calls.Go(func() { _, _ = w.config.Peers.Call(ctx, peer, suspectCall, q.encode()) })
		}
	}
	calls.Wait()
}
