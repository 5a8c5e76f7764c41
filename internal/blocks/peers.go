package blocks

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

const (
	blocksCall = "chunk"

	// A zone of more than smallZone servers is cut into as many groups as each has members. Each group has an
	// owner of its own, which is not the zone's and asks that. So if 400 want a block at once, none sends it more than 20 times.
	smallZone = 8
	// A holder may keep a read waiting for holderPatience, and an owner for ownerPatience at each
	// step. After that the bucket is asked, and so it is for all reads in the next backOffTime, unless another owner has answered meanwhile.
	holderPatience = 60 * time.Millisecond
	ownerPatience  = time.Second
	backOffTime    = 2 * time.Second
	// The peer itself owns nothing, for this server, until passOverTime has passed.
	passOverTime = 10 * time.Second
)

var (
	errNotHere   = errors.New("not here")
	errOvertaken = errors.New("the bucket was quicker")
	errTooSlow   = errors.New("the peer is too slow")
)

// Peers is what a Store needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Isolated() bool
	Stream(ctx context.Context, from cluster.Member, name string, body []byte) (io.ReadCloser, error)
	HandleStream(name string, handler func(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error)
}

// A call asks a peer for a piece of a stored file.
type call struct {
	Piece bucket.Link `cbor:"1,keyasint"`
	// File, unless zero, is the [File] that the piece is blocks of. It has no sums.
	File       bucket.Link `cbor:"2,keyasint,omitzero"`
	BlockBytes int64       `cbor:"3,keyasint,omitempty"`
	// Lane is forGroup or forZone, or forLog if the peer is to read nothing.
	Lane lane `cbor:"4,keyasint,omitempty"`
}

// A question is a call, and whom it is for.
type question struct {
	call
	peer     cluster.Member
	patience time.Duration
	// resume is for when no more such peers are asked for a while.
	resume *atomic.Int64
}

// choosePeer reports whether anyone should be asked before the bucket.
func (s *Store) choosePeer(c call, l lane, via Route) (question, bool) {
	q := question{c, via.Holder, holderPatience + time.Duration(c.Piece.Size)*ownerPatience/bucket.ChunkBytes, &s.holdersResume}
	if q.peer.Name == "" && via.Shared && l != forZone {
		q.peer, q.Lane = s.nextOwner(c, l)
		q.patience = ownerPatience * time.Duration(forZone+1-q.Lane)
		q.resume = &s.ownersResume
	}
	isOther := q.peer.Name != "" && q.peer != s.config.Peers.Self()
	return q, isOther && time.Now().UnixNano() >= q.resume.Load() && !s.config.Watchdog.Late(q.peer)
}

// askPeer reports whether a peer has filled dst with the right bytes.
func (s *Store) askPeer(ctx context.Context, q question, l lane, dst []byte) bool {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	giveUp := func() { cancel(errTooSlow) }
	allow := s.config.Watchdog.Stretch
	if l == forLog {
		allow = s.config.Watchdog.Extend // Every push waits for it, and an owner that has lost the store still answers pings.
	}
	defer time.AfterFunc(allow(q.patience), giveUp).Stop()
	defer s.config.Watchdog.Watch(q.peer, giveUp)()

	timed := phase.BeginCall(ctx, phase.OnPeersFile, "peer.read", q.Piece.Key)
	begun := time.Now()
	err := s.call(ctx, q.peer, q.call, dst)
	if err == nil && q.Lane != forLog {
		s.ownerAnswered.Store(time.Now().UnixNano())
	}
	timed.End(err)
	cause := context.Cause(ctx)
	if err != nil && errors.Is(cause, errTooSlow) {
		// While other owners answer, a cold zone that turned to the bucket would read each block there hundreds of times.
		if q.Lane == forLog || s.ownerAnswered.Load() <= begun.UnixNano() {
			q.resume.Store(time.Now().Add(backOffTime).UnixNano())
		}
		if q.Lane != forLog {
			s.slowOwners.Store(q.peer.Name, time.Now())
		}
	}
	if err != nil && (errors.Is(cause, errTooSlow) || errors.Is(cause, errOvertaken)) {
		s.spawn(func() { s.config.Watchdog.Alive(q.peer) }) // A paused one leaves the ranking.
	}
	return err == nil && q.Piece.Check(dst) == nil
}

// asksOwners reports whether a shared block may be asked of a peer.
func (s *Store) asksOwners() bool {
	return len(s.config.Neighbours()) > 1 && time.Now().UnixNano() >= s.ownersResume.Load()
}

func (s *Store) call(ctx context.Context, peer cluster.Member, c call, dst []byte) error {
	request, err := cbor.Marshal(c)
	if err != nil {
		return err
	}
	answer, err := s.config.Peers.Stream(ctx, peer, blocksCall, request)
	if err != nil {
		return err
	}
	defer answer.Close()
	if _, err := io.ReadFull(answer, dst); err != nil {
		return err
	}
	_, _ = answer.Read(make([]byte, 1)) // Reaching the end keeps the connection.
	return nil
}

// nextOwner returns whom this server asks for a piece, which is itself if it should read the bucket.
// That peer always has a higher score, so calls cannot go round in a circle, whatever each server believes.
func (s *Store) nextOwner(c call, l lane) (cluster.Member, lane) {
	self, zone := s.config.Peers.Self(), s.config.Neighbours()
	stripe := c.Piece.Name()
	if !c.File.IsZero() {
		stripe = c.File.Name() + "#" + strconv.FormatInt((c.Piece.Offset-c.File.Offset)/stripeBytes, 10)
	}
	seed := xxhash.Sum64String(stripe)
	var spared []cluster.Member
	if len(zone) > smallZone && s.config.Spared != nil {
		spared = s.config.Spared(c.Piece.Key)
	}
	best := func(among []cluster.Member, but cluster.Member) cluster.Member {
		owner, most := self, cluster.Score(seed, self)
		if slices.Contains(spared, self) {
			most = 0
		}
		for _, m := range among {
			if score := cluster.Score(seed, m); score > most && m != but && !slices.Contains(spared, m) && !s.wasSlow(m) {
				owner, most = m, score
			}
		}
		return owner
	}
	owner := best(zone, self)
	if groups := int(math.Sqrt(float64(len(zone)))); len(zone) > smallZone && l != forGroup {
		group := max(0, slices.Index(zone, self)) * groups / len(zone)
		first, end := (group*len(zone)+groups-1)/groups, ((group+1)*len(zone)+groups-1)/groups
		if near := best(zone[first:end], owner); near != self {
			return near, forGroup
		}
	}
	return owner, forZone
}

func (s *Store) wasSlow(owner cluster.Member) bool {
	at, ok := s.slowOwners.Load(owner.Name)
	return ok && time.Since(at.(time.Time)) < passOverTime
}

// serve hands a peer a piece of a file.
func (s *Store) serve(ctx context.Context, _ cluster.Member, body []byte, w io.Writer) error {
	var c call
	if err := cbor.Unmarshal(body, &c); err != nil || !c.valid() {
		return errors.New("malformed call for blocks")
	}
	defer s.noteServed()
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.config.Bucket.AfterSilence(cancel)() // The caller may still reach the bucket.
	data, err := s.readForPeer(cost.With(ctx, cost.Free{}), c)
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

func (c call) valid() bool {
	if !c.Piece.Valid() || c.Piece.Size > bucket.ChunkBytes || !slices.Contains([]lane{forLog, forGroup, forZone}, c.Lane) {
		return false
	}
	if c.File.IsZero() {
		return true
	}
	start, sized := c.Piece.Offset-c.File.Offset, slices.Contains([]int64{bucket.BlockBytes, bucket.StripeBytes, bucket.ChunkBytes}, c.BlockBytes)
	if !sized || c.File.Key != c.Piece.Key || c.File.Offset < 0 || start < 0 || c.File.Size <= start || c.File.Size > 1<<40 {
		return false
	}
	blocks := (c.Piece.Size-1)/c.BlockBytes + 1
	return start%c.BlockBytes == 0 && blocks == int64(len(c.Piece.Sums)) && c.Piece.Size == min(blocks*c.BlockBytes, c.File.Size-start)
}

func (s *Store) readForPeer(ctx context.Context, c call) ([]byte, error) {
	if c.Lane == forLog {
		if data, ok := s.recent.get(c.Piece); ok {
			return data, nil
		}
		return nil, errNotHere
	}
	if c.File.IsZero() {
		return s.readPiece(ctx, c.Piece, c.Lane, Route{Shared: true})
	}
	f, err := s.openPart(c.File, c.BlockBytes, c.Piece)
	if err != nil {
		return nil, err
	}
	defer f.Release()
	defer f.Linger()
	data := make([]byte, c.Piece.Size)
	return data, f.load(ctx, 0, len(c.Piece.Sums), c.Lane, toCopy, func(i int, fresh []byte) bool {
		start, end := c.Piece.Chunk(i)
		if fresh != nil {
			copy(data[start:end], fresh)
			return true
		}
		// Otherwise one bad disk would send everyone to the bucket.
		return f.local.Intact(f.base+i) && f.local.Copy(data[start:end], f.base+i, 0)
	})
}
