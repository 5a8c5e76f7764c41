package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/lab/wire"
)

// From firstSweptSeed on, most files take blocks, collections are frequent, and clones are so slow
// that their packs are swept under them. Peers that send blocks stop in mid-answer.
const firstSweptSeed = 1 << 24

// streamedBytes is the size of a file that takes more than one read of the bucket.
const streamedBytes = 1100 << 10

func (w *world) sweeps() bool {
	return (w.seed >= firstSweptSeed && w.seed < firstMixedSeed) || w.hasAlikeFiles()
}

// A slowBuffer has the server wait once, at some point of its answer.
type slowBuffer struct {
	data []byte
	at   int
	wait func()
}

func (b *slowBuffer) Write(data []byte) (int, error) {
	if len(b.data) <= b.at && b.at < len(b.data)+len(data) {
		b.wait()
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

func (c *client) cloneSlowly(ctx context.Context) {
	for sleep(ctx, c.d.between(0, time.Second)) == nil {
		_ = c.confirmed(c.anyServer(c.d), c.cloneAcrossSweep) // It reports its own violations.
	}
}

// cloneAcrossSweep has the server's own code make a pack, which is checked as Git would.
func (c *client) cloneAcrossSweep(ctx context.Context, _ *propose.Proposer, snap *replica.Snapshot, m *moment) error {
	wants := slices.Compact(slices.SortedFunc(maps.Values(m.refs), git.ID.Compare))
	answer := &slowBuffer{at: c.d.IntN(pick(c.d, 1, 1<<20)), wait: func() { time.Sleep(c.d.between(0, 4*c.gcGap)) }}
	if c.d.percent(30) {
		answer.wait()
	}
	if err := upload.WritePack(ctx, answer, snap.Objects(ctx).Through(nil), nil, wants); err != nil {
		return c.checkWhole(err, snap, m)
	}
	ids, err := wire.IndexPack(answer.data, func(wire.ID) (wire.Type, []byte, bool) { return 0, nil, false }, nil)
	slices.SortFunc(ids, func(a, b wire.ID) int { return bytes.Compare(a[:], b[:]) })
	lacks := func(id git.ID) bool { return !slices.Contains(ids, wire.ID(id.Bytes())) }
	if err != nil || slices.ContainsFunc(wants, lacks) || len(slices.Compact(slices.Clone(ids))) < len(ids) {
		c.violation("Git would reject the clone of position %d: %v", snap.Position, err)
	}
	c.count("slow clone", 1)
	return nil
}

// checkWhole returns the error of a read, unless that is for want of something which is still retained.
func (c *client) checkWhole(err error, snap *replica.Snapshot, listed *moment) error {
	now := c.referee.present().state
	retained := now.Life == wal.Alive && now.Born == listed.state.Born && listed.state.Position >= now.Expired
	if retained && (errors.Is(err, pack.ErrMissing) || errors.Is(err, pack.ErrGone)) {
		c.violation("position %d cannot be fetched at %d: %v", listed.state.Position, snap.Position, err)
	}
	return err
}

// writeHalf is a peer that is slow or gone in mid-answer.
func (w *replyWriter) writeHalf(data []byte) (int, error) {
	w.from.count("half an answer with blocks", 1)
	half, err := w.pipe.Write(data[:len(data)/2])
	if err = cmp.Or(err, w.from.wait(w.ctx, w.d.upTo(4*time.Second))); err != nil || w.d.percent(50) {
		return half, cmp.Or(err, cluster.ErrUnreachable)
	}
	rest, err := w.pipe.Write(data[half:])
	return half + rest, err
}
