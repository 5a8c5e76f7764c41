package commit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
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
	// A parcel that is waiting is also sent to whichever server has become the first, which is looked at in each rankGap.
	rankGap = 500 * time.Millisecond
)

// A route is the way of one repository's parcels to one peer.
type route struct {
	repo wal.Repo
	to   cluster.Member
}

// A delivery is a head that includes a parcel, and the server that has answered with it.
type delivery struct {
	head Head
	by   cluster.Member
	err  error
}

// deliver takes a parcel to whichever server can commit it, until ctx ends.
func (s *Service) deliver(ctx context.Context, repo wal.Repo, p parcel, known Head) delivery {
	to := s.nextCommitter(repo, nil)
	if beginsLog(p.proposals[0], known) {
		to = s.config.Peers.Self()
	}
	for {
		d := s.deliverFrom(ctx, route{repo, to}, p, known)
		if d.err == nil || ctx.Err() != nil || s.ctx.Err() != nil || !clock.Sleep(ctx, jitter(retryPause)) {
			return d
		}
		to = s.nextCommitter(repo, nil)
	}
}

// deliverFrom tries the servers in turn, and fails once this one has. It withdraws no call: a committer that
// was only late still has the parcel, and commits it long before a rival that loses the race could have it adopted.
func (s *Service) deliverFrom(ctx context.Context, first route, p parcel, known Head) delivery {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		repo, self    = first.repo, s.config.Peers.Self()
		tried, failed []cluster.Member
		reports       = make(chan delivery)
		awaited       = first.to
		// wasSilent says that the first may never have got the parcel.
		wasSilent, resent bool
	)
	report := func(d delivery) {
		select {
		case reports <- d:
		case <-ctx.Done():
		}
	}
	try := func(to cluster.Member) {
		if !slices.Contains(tried, to) {
			tried = append(tried, to)
			go s.attempt(ctx, route{repo, to}, p, known, report)
		}
	}
	try(awaited)
	ranks := time.NewTicker(rankGap)
	defer ranks.Stop()
	for {
		var d delivery
		select {
		case <-ctx.Done():
			return delivery{err: ctx.Err()}
		case <-ranks.C:
			// One that was passed over may be back, and beating its stand-in.
			if best := s.nextCommitter(repo, nil); best == first.to && wasSilent && !resent {
				resent = true
				go s.attempt(ctx, first, p, known, report)
			} else if !beginsLog(p.proposals[0], known) {
				try(best)
			}
			continue
		case d = <-reports:
		}
		if d.err == nil || ctx.Err() != nil || s.ctx.Err() != nil {
			return d
		}
		if slices.Contains(failed, d.by) {
			continue
		}
		failed = append(failed, d.by)
		if d.by != awaited && d.by != self {
			continue
		}
		s.metrics.failovers.Inc()
		s.logFailover.Do(func() { s.explainFailover(repo, d) })
		if d.by == self {
			return d
		}
		if d.by == first.to {
			wasSilent = errors.Is(d.err, errSilent)
			context.AfterFunc(ctx, s.watchSuccessors(repo, d.by, report))
		}
		awaited = s.nextCommitter(repo, failed)
		try(awaited)
	}
}

// explainFailover blames a committer only if this server has no sign that the fault is elsewhere.
func (s *Service) explainFailover(repo wal.Repo, d delivery) {
	log := s.config.Log.With("repo", repo, "error", d.err)
	stalled, hasStalled := errors.AsType[stall](d.err)
	silent := errors.Is(d.err, errSilent) || errors.Is(d.err, cluster.ErrUnreachable) || (hasStalled && !stalled.answers)
	switch {
	case d.by == s.config.Peers.Self(), s.storage.SinceOutage() < forwardTimeout, stalled.storeTime >= 2*slowWrite:
		log.Info("commits are waiting for the store")
	case !silent:
		log.Info("the committer answers, but is waiting for the store; trying the next server", "committer", d.by.Name)
	case s.config.Watchdog.Strained():
		log.Info("this server is too busy to tell whether the committer answers; trying the next server")
	default:
		log.Info("the committer does not answer this server; trying the next", "committer", d.by.Name)
	}
}

// attempt reports how a call has ended, and before that any sign that it will not.
// A committer declines the link of a record that it cannot use, and is then sent the proposals, which it can announce or put in a later generation.
func (s *Service) attempt(ctx context.Context, r route, p parcel, known Head, report func(delivery)) {
	doubt := func(cause error) { report(delivery{by: r.to, err: cause}) }
	var head Head
	err := guard.Run(func() (err error) {
		head, err = s.call(ctx, r, p, known, doubt)
		if p.stored != nil && head.Known() {
			s.metrics.stored.Inc()
		} else if p.stored != nil && err == nil {
			head, err = s.call(ctx, r, parcel{proposals: p.proposals, parents: p.parents}, known, doubt)
		}
		return err
	})
	report(delivery{head, r.to, err})
}

// call returns a head that includes the parcel, or none if its link was declined.
func (s *Service) call(ctx context.Context, r route, p parcel, known Head, doubt func(error)) (Head, error) {
	if r.to != s.config.Peers.Self() {
		return s.forward(ctx, commitCall, r, p, known, doubt)
	}
	head, err := s.commitParcel(ctx, r.repo, known, p, local)
	if err == nil {
		s.noteAnswer(r, head)
	}
	return head, err
}

// watchSuccessors watches the peers that would be tried after one that has failed. If it is this
// server that is cut off, it then learns that of them all at once, and not of each in turn.
func (s *Service) watchSuccessors(repo wal.Repo, failed cluster.Member, report func(delivery)) (stop func()) {
	var stops []func()
	for _, m := range s.config.Peers.Rank(string(repo)) {
		if m == s.config.Peers.Self() || len(stops) == maxForwards {
			break
		}
		if m != failed {
			stops = append(stops, s.config.Watchdog.Watch(m, func() { report(delivery{by: m, err: errSilent}) }))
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
		case failed == maxForwards || len(tried) >= maxUnreached:
			return s.config.Peers.Self()
		case slices.Contains(tried, m):
			failed++
		case !late && !shunned && !s.isReplaced(route{repo, m}):
			return m
		}
	}
	return s.config.Peers.Self()
}

// watchesClosely reports whether a ping that is a little late means that a peer has stopped.
func (s *Service) watchesClosely() bool { return s.answers.steady() && !s.config.Watchdog.Strained() }

// forward is call for a peer. It calls doubt if that is silent or has stalled, and goes on waiting.
func (s *Service) forward(ctx context.Context, call string, r route, p parcel, known Head, doubt func(error)) (Head, error) {
	p.timed = s.config.Level.Format() >= wal.Format9
	body, to := commitCallOf(r.repo, s.hint(r, known), p), r.to
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.watchProgress(ctx, forwardTimeout+time.Duration(len(body))*time.Second/slowBytesPerSecond, r, doubt)()
	watch := s.config.Watchdog.Watch
	if s.watchesClosely() {
		watch = s.config.Watchdog.WatchClosely
	}
	defer watch(to, func() { doubt(errSilent) })()
	if call == commitCall {
		defer s.watchForSuccessor(ctx, r, func() { doubt(errSilent) })()
	}

	reply, err := s.config.Peers.Call(ctx, to, call, body)
	if err != nil {
		return Head{}, err
	}
	s.config.Watchdog.Heard(to)
	s.answers.add()
	head, err := parseAnswer(reply, p)
	s.noteAnswer(r, head)
	return head, err
}

// SwapTime returns how long a peer's swap usually takes.
func (s *Service) SwapTime() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peersSwaps.time
}

// LastSwapTime returns how long the last swap for this server took, whoever made it.
func (s *Service) LastSwapTime() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastSwap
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
	head, err := s.commitParcel(ctx, repo, known, p, forwarded)
	return answerOf(head, p), err
}

// timesOf returns what precedes the head in the answer to a parcel.
func timesOf(head *Head, p parcel) []*time.Duration {
	if p.timed {
		return []*time.Duration{&head.took, &head.held}
	}
	return []*time.Duration{&head.took}
}

func answerOf(head Head, p parcel) (answer []byte) {
	for _, d := range timesOf(&head, p) {
		answer = binary.AppendUvarint(answer, uint64(*d))
	}
	return head.AppendTo(answer)
}

func parseAnswer(answer []byte, p parcel) (Head, error) {
	var timed Head
	for _, d := range timesOf(&timed, p) {
		value, n := binary.Uvarint(answer)
		if n <= 0 {
			return Head{}, errors.New("malformed answer to a commit call")
		}
		*d, answer = time.Duration(value), answer[n:]
	}
	head, err := ParseHead(answer)
	head.took, head.held = timed.took, timed.held
	return head, err
}

// commitCallOf returns three fields, and then any proposals: the repository, the head, and any stored record.
// A timed call has an empty field and its parents before those.
func commitCallOf(repo wal.Repo, known Head, p parcel) []byte {
	var start, stored []byte
	if p.timed {
		start = wal.AppendField(wal.AppendField(nil, nil), p.parents)
	}
	if p.stored != nil {
		stored, p.proposals = p.stored.Encode(), nil
	}
	parts := [][]byte{wal.AppendField(wal.AppendField(wal.AppendField(start, []byte(repo)), known.AppendTo(nil)), stored)}
	for _, proposal := range p.proposals {
		parts = append(parts, proposal.Bytes)
	}
	return slices.Concat(parts...)
}

func parseCommitCall(body []byte) (repo wal.Repo, known Head, p parcel, err error) {
	if first, rest, errFirst := wal.CutField(body); errFirst == nil && len(first) == 0 {
		p.timed = true
		if p.parents, body, err = wal.CutField(rest); err != nil {
			return repo, known, p, err
		}
	}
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
