package commit

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	commitCall = "commit"
	warnCall   = "commit-soon"

	// A committer that does not answer pings is given up by the [cluster.Watchdog]. One that answers them is asked
	// for its progress (progress.go) after forwardTimeout, plus the time that the proposal needs at slowBytesPerSecond.
	forwardTimeout     = 2 * time.Second
	slowBytesPerSecond = 4 << 20

	// maxForwards is how many peers are tried before a server commits by itself. Those that have since left
	// the ranking count only towards maxUnreached, or hundreds would race when the first three are of a lost zone.
	maxForwards  = 3
	maxUnreached = 8
	// retryPause follows a round in which everyone failed.
	retryPause = 200 * time.Millisecond
)

// Submit has a proposal committed, by whichever server can. It returns a head
// that includes the proposal, and the server that has its record at hand. Known
// is the latest head that the caller has seen, if any.
//
// Submit keeps trying until ctx ends. The proposal may be committed in a way
// that Submit never hears of, even after it has failed, so the caller should
// watch the log and cancel ctx when it sees its verdict.
func (s *Service) Submit(ctx context.Context, repo wal.Repo, p wal.Proposal, known Head) (Head, cluster.Member, error) {
	if head := s.submitToGatherer(ctx, repo, p); head.Known() {
		return head, s.nextCommitter(repo, nil), nil
	}
	return s.submitToCommitter(ctx, repo, p, known)
}

func (s *Service) submitToCommitter(ctx context.Context, repo wal.Repo, p wal.Proposal, known Head) (Head, cluster.Member, error) {
	self := s.config.Peers.Self()
	var tried []cluster.Member
	stopWatching := func() {}
	defer func() { stopWatching() }()
	for first := true; ; first = false {
		to := s.nextCommitter(repo, tried)
		if first && beginsLog(p, known) {
			to = self
		}
		head, err := s.deliverOrGather(ctx, route{repo, to}, p, known)
		if err == nil || ctx.Err() != nil || s.ctx.Err() != nil {
			return head, to, err
		}
		s.metrics.failovers.Inc()
		s.logFailover.Do(func() { s.config.Log.Info("committer failed", "repo", repo, "committer", to.Name, "error", err) })
		tried = append(tried, to)
		if first {
			stopWatching = s.watchSuccessors(repo, to)
		}
		if to == self {
			tried = nil
			if !clock.Sleep(ctx, jitter(retryPause)) {
				return Head{}, to, err
			}
		}
	}
}

// watchSuccessors watches the peers that would be tried after one that has failed. If it is this
// server that is cut off, it then learns that of them all at once, and not of each in turn.
func (s *Service) watchSuccessors(repo wal.Repo, failed cluster.Member) (stop func()) {
	var stops []func()
	for _, m := range s.config.Peers.Rank(string(repo)) {
		if m == s.config.Peers.Self() || len(stops) == maxForwards {
			break
		}
		if m != failed {
			stops = append(stops, s.config.Watchdog.Watch(m, func() {}))
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// Warn tells the committer that a proposal is about to come, unless it has lately had one from here. Known must be.
func (s *Service) Warn(ctx context.Context, repo wal.Repo, known Head) {
	to := s.nextCommitter(repo, nil)
	if to == s.config.Peers.Self() {
		_, _ = s.handle(repo, warning{known}) // The proposal will meet any error.
	} else if hint := s.hint(route{repo, to}, known); hint.Known() {
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		_, _ = s.config.Peers.Call(ctx, to, warnCall, commitCallOf(repo, hint, parcel{}))
	}
}

func (s *Service) serveWarning(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, known, _, err := parseCommitCall(body)
	if err != nil || !known.Known() {
		return nil, err
	}
	_, err = s.handle(repo, warning{known})
	return nil, err
}

// IsFirst reports whether this server is the first that [Service.Submit] would try.
func (s *Service) IsFirst(repo wal.Repo, p wal.Proposal, known Head) bool {
	return beginsLog(p, known) || s.nextCommitter(repo, nil) == s.config.Peers.Self()
}

// beginsLog is true of a push or a fork that its own server commits. A name with no log has no committer to race, and a server's own swap needs no read to witness it.
func beginsLog(p wal.Proposal, known Head) bool {
	isNew := known.Known() && known.Version == bucket.Absent
	return isNew && (p.IsPush || p.IsFork)
}

func (s *Service) nextCommitter(repo wal.Repo, tried []cluster.Member) cluster.Member {
	failed := 0
	for _, m := range s.config.Peers.Rank(string(repo)) {
		late := s.config.Watchdog.Late(m) && s.watchesClosely()
		_, shunned := s.shunned.Load(route{repo, m})
		switch {
		case failed == maxForwards || len(tried) == maxUnreached:
			return s.config.Peers.Self()
		case slices.Contains(tried, m):
			failed++
		case !late && !shunned:
			return m
		}
	}
	return s.config.Peers.Self()
}

// watchesClosely reports whether a ping that is a little late means that a peer has stopped.
func (s *Service) watchesClosely() bool { return s.answers.steady() && !s.config.Watchdog.Strained() }

// forward is deliver for a peer.
func (s *Service) forward(ctx context.Context, call string, r route, p parcel, known Head) (Head, error) {
	body, to := commitCallOf(r.repo, s.hint(r, known), p), r.to
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	defer s.watchProgress(ctx, forwardTimeout+time.Duration(len(body))*time.Second/slowBytesPerSecond, r, leave)()
	watch := s.config.Watchdog.Watch
	if s.watchesClosely() {
		watch = s.config.Watchdog.WatchClosely
	}
	defer watch(to, func() { leave(errSilent) })()

	reply, err := s.config.Peers.Call(ctx, to, call, body)
	if err != nil {
		return Head{}, cmp.Or(context.Cause(ctx), err)
	}
	s.noteAnswer(r)
	s.config.Watchdog.Heard(to)
	s.answers.add()
	took, n := binary.Uvarint(reply)
	if n <= 0 {
		return Head{}, errors.New("malformed answer to a commit call")
	}
	if took > 0 {
		s.mu.Lock()
		s.peersSwaps.average(time.Duration(took))
		s.mu.Unlock()
	}
	return ParseHead(reply[n:])
}

// SwapTime returns how long a peer's swap usually takes.
func (s *Service) SwapTime() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peersSwaps.time
}

// hint returns the head to send along with proposals. Its header saves a new committer a read.
// One that was sent a hint a moment ago is still there, and knows better.
func (s *Service) hint(r route, known Head) Head {
	if !known.Known() {
		return known
	}
	if _, recent := s.hinted.LoadOrStore(r, nil); recent {
		return Head{}
	}
	time.AfterFunc(linger, func() { s.hinted.Delete(r) })
	return known.stored() // A committer takes nobody's word that a record is durable.
}

// A streak counts the answers of committers that each came within busyGap of the last. A server
// with a long one has its connections open, so a ping that is late means that the peer has stopped.
type streak struct {
	mu    sync.Mutex
	count int
	last  time.Time
}

func (s *streak) add() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.last) > busyGap {
		s.count = 0
	}
	s.count++
	s.last = time.Now()
}

func (s *streak) steady() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count >= 4*busyWins && time.Since(s.last) <= busyGap
}

func (s *Service) serveCommit(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, known, p, err := parseCommitCall(body)
	if err == nil && p.stored == nil && len(p.proposals) == 0 {
		err = errors.New("no proposal")
	}
	if err != nil {
		return nil, fmt.Errorf("malformed commit call: %w", err)
	}
	// A busy committer that has lost its way to the bucket gives up at once, and the caller turns to the next.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.storage.AfterSilence(cancel)()
	if err := s.storeOf(repo, bucket.HedgeIf(true)).screenForks(ctx, p.proposals); err != nil {
		return nil, err
	}
	head, err := s.commit(ctx, repo, known, p.requests(forwarded)...)
	return answerOf(head), err
}

func answerOf(head Head) []byte { return head.AppendTo(binary.AppendUvarint(nil, uint64(head.took))) }

// commitCallOf returns three fields, and then any proposals: the repository, the head, and any stored record.
func commitCallOf(repo wal.Repo, known Head, p parcel) []byte {
	var stored []byte
	if p.stored != nil {
		stored = p.stored.Encode()
	}
	parts := [][]byte{wal.AppendField(wal.AppendField(wal.AppendField(nil, []byte(repo)), known.AppendTo(nil)), stored)}
	for _, proposal := range p.proposals {
		parts = append(parts, proposal.Bytes)
	}
	return slices.Concat(parts...)
}

func parseCommitCall(body []byte) (repo wal.Repo, known Head, p parcel, err error) {
	var fields [3][]byte
	for i := range fields {
		if fields[i], body, err = wal.CutField(body); err != nil {
			return repo, known, p, err
		}
	}
	repo, errRepo := wal.ParseRepo(string(fields[0]))
	known, errHead := ParseHead(fields[1])
	if len(fields[2]) == 0 {
		p.proposals, err = wal.ParseProposals(body)
		return repo, known, p, errors.Join(errRepo, errHead, err)
	}
	p.stored, err = wal.DecodeStoredRecord(repo, fields[2])
	return repo, known, p, errors.Join(errRepo, errHead, err)
}
