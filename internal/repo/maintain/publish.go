package maintain

import (
	"context"
	"io"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// shieldedBytes is the size from which a repack logs intents. A smaller one
	// is quicker to upload again than to shield.
	shieldedBytes = 64 << 20
	// abandonedAfter is when an intent is taken to have lost its owner.
	abandonedAfter = 24 * time.Hour
	// maxScratchBytes bounds the scratch files of one step.
	maxScratchBytes = 1 << 40
	// publishAttempts bounds the closed generations that one repack outlasts.
	publishAttempts = 16
)

func (j *job) newSpace() *scratch.Space {
	return scratch.NewSpace(j.replica.TempDir(), maxScratchBytes)
}

// A draft is a pack on its way to the bucket, valid while its Space is.
type draft struct {
	*scratch.Spool
	// skeleton is the pack's, if it has one. It is on the heap.
	skeleton []byte
}

func (j *job) upload(ctx context.Context, key string, content *scratch.Spool) (bucket.Link, error) {
	link, err := bucket.LinkOf(key, content, content.Len())
	if err != nil {
		return bucket.Link{}, err
	}
	if err := j.replica.Upload(ctx, link, content); err != nil {
		return bucket.Link{}, err
	}
	j.report.WrittenBytes += link.Size
	j.metrics.writtenBytes.WithLabelValues(string(j.task)).Add(float64(link.Size))
	return link, nil
}

// A repack is drafts that are to take the place of a run of packs.
type repack struct {
	inputs []*wal.Pack
	drafts []draft
	// freight is how many of the drafts, from the first, are freight packs.
	freight int
	// keepLargeBlobs leaves the freight among the inputs as it is.
	keepLargeBlobs bool
	// stage keeps the inputs, behind the drafts.
	stage bool
	// beneath is the packs that must stay live, and as they are, until the
	// repack is logged: those on which the drafts may lean in ways that the
	// inputs did not, which a rival's rescue would know nothing of.
	beneath []*wal.Pack
	// forked is that of the state from which it was prepared.
	forked wal.Position
	// intended is the keys for which an intent may have been logged.
	intended []string
}

// add writes one more draft, and returns it opened.
func (r *repack) add(space *scratch.Space, write func(io.Writer, *scratch.Space) error) (*pack.File, error) {
	content, err := space.Produce(write)
	if err != nil {
		return nil, err
	}
	file, err := pack.Open(content.Bytes())
	if err != nil {
		return nil, err
	}
	skeleton, err := file.Partial(wal.MaxInlinePackBytes)
	r.drafts = append(r.drafts, draft{content, skeleton})
	return file, err
}

func (r *repack) bytes() (total int64) {
	for _, d := range r.drafts {
		total += d.Len()
	}
	return total
}

// fits reports whether the repack may be proposed from s. Only a new generation
// can condemn anything, so what s shows holds for as long as the entry is valid.
func (r *repack) fits(s *wal.State) bool {
	same := func(a, b *wal.Pack) bool {
		return a.Link.Key == b.Link.Key && a.Link.Offset == b.Link.Offset && a.Condemned == b.Condemned
	}
	holds := func(start int, packs []*wal.Pack) bool {
		end := start + len(packs)
		return start >= 0 && end <= len(s.Packs) && slices.EqualFunc(s.Packs[start:end], packs, same)
	}
	start := slices.IndexFunc(s.Packs, func(p *wal.Pack) bool { return same(p, r.inputs[0]) })
	return holds(0, r.beneath) && holds(start, r.inputs)
}

// publish uploads and logs a repack that was prepared from base. If generations
// close meanwhile it repeats no more than the uploads that were not shielded.
func (j *job) publish(ctx context.Context, base *wal.State, r *repack) (err error) {
	r.forked = base.Forked
	outputs := make([]*wal.Pack, len(r.drafts))
	for i := range outputs {
		outputs[i] = &wal.Pack{Repacked: true, Newest: newest(base, r.inputs), LargeBlobs: i < r.freight}
	}
	defer func() { j.replica.Withdraw(r.intended) }()
	code := wal.Stale
	for attempt := 0; code == wal.Stale && attempt < publishAttempts && err == nil; attempt++ {
		err = j.confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			if !snap.Continues(base) {
				return errOvertaken
			}
			code, err = j.offer(ctx, snap.State, r, outputs)
			return err
		})
	}
	if err == nil && code != wal.Accepted {
		err = errOvertaken
	}
	return err
}

// offer uploads the outputs that s could not link, and proposes the repack.
func (j *job) offer(ctx context.Context, s *wal.State, r *repack, outputs []*wal.Pack) (wal.Code, error) {
	if !r.fits(s) {
		return wal.Outdated, nil
	}
	for i, out := range outputs {
		if out.Link.Valid() && s.MayLink(out) {
			continue
		}
		key := j.repo.NewKey(s.Generation, wal.KindPack)
		if r.bytes() >= shieldedBytes {
			r.intended = append(r.intended, key)
			if code, err := j.ask(ctx, s, wal.Entry{Intend: &wal.Intend{Key: key, Repack: true}}); err != nil || code != wal.Accepted {
				return code, err
			}
		}
		link, err := j.upload(ctx, key, r.drafts[i].Spool)
		if err != nil {
			return 0, err
		}
		out.Link = link
	}
	e := wal.Entry{Repack: &wal.Repack{
		Inputs: names(r.inputs), Outputs: outputs, Stage: r.stage, KeepLargeBlobs: r.keepLargeBlobs, Forked: r.forked,
	}}
	for i, out := range outputs[:r.freight] {
		e.Carry(out, r.drafts[i].skeleton)
	}
	return j.ask(ctx, s, e)
}

// revokeAbandoned revokes the intents that their servers never withdrew, given a
// time that the bucket's clock has reached. An upload that is only slow starts again.
func (j *job) revokeAbandoned(ctx context.Context, s *wal.State, now time.Time) error {
	var keys []string
	for _, intent := range s.Intents {
		if intent.Position <= s.Timeline.Reached(now.Add(-abandonedAfter)) {
			keys = append(keys, intent.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return j.propose(ctx, s, wal.Entry{Revoke: &wal.Revoke{Keys: keys}})
}

// newest returns a position by which all the packs' objects had been pushed.
func newest(s *wal.State, packs []*wal.Pack) (at wal.Position) {
	for _, p := range packs {
		if !p.Repacked {
			return s.Position
		}
		at = max(at, p.Newest)
	}
	return at
}
