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
	// intentBytes is the size from which a repack logs intents, which protect its
	// uploads from a sweep. A smaller repack is quicker to upload again.
	intentBytes = 64 << 20
	// abandonedAfter is the age at which an intent's server is assumed to have died.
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
	// partial is its partial pack, if it has one. It is on the heap.
	partial []byte
}

func (j *job) upload(ctx context.Context, key string, content *scratch.Spool) (bucket.Link, error) {
	link, err := bucket.LinkOf(key, content, content.Len())
	if err != nil {
		return bucket.Link{}, err
	}
	if err := j.replica.Store(ctx, link, content); err != nil {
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
	// largeBlobDrafts is how many of the drafts, from the first, hold only large blobs.
	largeBlobDrafts int
	// keepLargeBlobs leaves the large-blob packs among the inputs as they are.
	keepLargeBlobs bool
	// stage keeps the inputs, behind the drafts.
	stage bool
	// dependsOn lists the packs that must stay live and unchanged until the repack is
	// logged. The drafts may need objects from them that the inputs did not, and
	// another server's rescue would not know to keep those.
	dependsOn []*wal.Pack
	// forked is State.Forked of the state from which it was prepared.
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
	partial, err := file.Partial(wal.MaxInlinePackBytes)
	r.drafts = append(r.drafts, draft{content, partial})
	return file, err
}

func (r *repack) bytes() (total int64) {
	for _, d := range r.drafts {
		total += d.Len()
	}
	return total
}

// appliesTo reports whether the repack may be proposed from s. Only a new generation
// can condemn anything, so what s shows holds for as long as the entry is valid.
func (r *repack) appliesTo(s *wal.State) bool {
	same := func(a, b *wal.Pack) bool {
		return a.Link.Key == b.Link.Key && a.Link.Offset == b.Link.Offset && a.Condemned == b.Condemned
	}
	hasRun := func(start int, packs []*wal.Pack) bool {
		end := start + len(packs)
		return start >= 0 && end <= len(s.Packs) && slices.EqualFunc(s.Packs[start:end], packs, same)
	}
	start := slices.IndexFunc(s.Packs, func(p *wal.Pack) bool { return same(p, r.inputs[0]) })
	return hasRun(0, r.dependsOn) && hasRun(start, r.inputs)
}

// publish uploads and logs a repack that was prepared from base. If generations
// close meanwhile it repeats no more than the uploads that have no intent.
func (j *job) publish(ctx context.Context, base *wal.State, r *repack) (err error) {
	r.forked = base.Forked
	outputs := make([]*wal.Pack, len(r.drafts))
	for i := range outputs {
		outputs[i] = &wal.Pack{Repacked: true, Newest: newest(base, r.inputs), LargeBlobs: i < r.largeBlobDrafts}
	}
	defer func() { j.replica.Withdraw(r.intended) }()
	code := wal.Stale
	for attempt := 0; code == wal.Stale && attempt < publishAttempts && err == nil; attempt++ {
		err = j.confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			if !snap.Continues(base) {
				return errOvertaken
			}
			code, err = j.uploadAndPropose(ctx, snap.State, r, outputs)
			return err
		})
	}
	if err == nil && code != wal.Accepted {
		err = errOvertaken
	}
	return err
}

// uploadAndPropose uploads the outputs that s could not link, and proposes the repack.
func (j *job) uploadAndPropose(ctx context.Context, s *wal.State, r *repack, outputs []*wal.Pack) (wal.Code, error) {
	if !r.appliesTo(s) {
		return wal.Outdated, nil
	}
	for i, out := range outputs {
		if out.Link.Valid() && s.MayLink(out) {
			continue
		}
		key := j.repo.NewKey(s.Generation, wal.KindPack)
		if r.bytes() >= intentBytes {
			r.intended = append(r.intended, key)
			if code, err := j.submit(ctx, s, wal.Entry{Intend: &wal.Intend{Key: key, Repack: true}}); err != nil || code != wal.Accepted {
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
	for i, out := range outputs[:r.largeBlobDrafts] {
		e.AttachPartial(out, r.drafts[i].partial)
	}
	return j.submit(ctx, s, e)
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
