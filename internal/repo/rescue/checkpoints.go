package rescue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// maxBases bounds the manifests that are tried as the one before a checkpoint. The others are of rivals that were never installed.
const maxBases = 8

// A Replayed is the state from which a checkpoint may have been written, worked out again from an earlier one and the records between.
type Replayed struct {
	*wal.State
	// Before is the earlier manifest, if that was inline.
	Before []byte
	from   *Remains
}

// ReadFile is a [wal.ReadFile].
func (p Replayed) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	return p.from.files.get(ctx, link)
}

// KeyOf returns that of the newest stored file of a kind with some content, or nothing.
func (p Replayed) KeyOf(ctx context.Context, kind wal.Kind, content []byte) string {
	for _, link := range p.from.unlinked(kind) {
		if link.Size != int64(len(content)) {
			continue
		}
		if stored, err := p.ReadFile(ctx, link); err == nil && bytes.Equal(stored, content) {
			return link.Key
		}
	}
	return ""
}

// A base is a manifest that the bucket still has.
type base struct {
	*wal.Manifest
	data   []byte
	inline bool
}

// Replays yields states from which the checkpoint that wrote a lost file may have been made. Only the file's hash can tell.
func Replays(ctx context.Context, b bucket.Bucket, lost string, space *scratch.Space) iter.Seq2[Replayed, error] {
	return func(yield func(Replayed, error) bool) {
		all := &Remains{State: wal.NewState(wal.OwnerOf(lost)), files: newFiles(b, space)}
		head, err := commit.ReadHead(ctx, b, all.Repo, commit.Head{})
		var bases []base
		if err == nil {
			bases, err = all.bases(ctx, head.Index.Checkpoint)
		}
		if err != nil {
			yield(Replayed{}, err)
			return
		}
		end := head.Index.Checkpoint.Position
		for _, m := range bases {
			if slices.ContainsFunc(wal.Checkpoint{}.Links(m.Manifest), func(l bucket.Link) bool { return l.Key == lost }) {
				end = min(end, m.Position)
			}
		}
		bases = slices.DeleteFunc(bases, func(m base) bool { return m.Position >= end })
		for _, m := range bases[:min(len(bases), maxBases)] {
			p := Replayed{from: all}
			if m.inline {
				p.Before = m.data
			}
			p.State, err = replayExactly(ctx, newFiles(b, space), all.Repo, head.Index, m, end)
			isUseless := errors.Is(err, errUnreadable) || errors.Is(err, wal.ErrDiverged) || errors.Is(err, wal.ErrFormat)
			if !isUseless && !yield(p, err) {
				return
			}
		}
	}
}

// bases returns them all, the latest first and the empty log's last.
func (r *Remains) bases(ctx context.Context, present wal.Checkpoint) ([]base, error) {
	if err := r.list(ctx); err != nil {
		return nil, err
	}
	bases := []base{{Manifest: new(wal.Manifest)}}
	add := func(data []byte, inline bool) {
		if m, err := wal.DecodeManifest(data); err == nil {
			bases = append(bases, base{m, data, inline})
		}
	}
	add(present.Inline, true)
	manifests, errManifests := r.files.getAll(ctx, r.unlinked(wal.KindManifest))
	for _, data := range manifests {
		add(data, false)
	}
	memories, errMemories := r.files.getAll(ctx, r.unlinked(wal.KindMemory))
	for _, data := range memories {
		add(wal.ManifestBefore(data), true)
	}
	slices.SortStableFunc(bases, func(a, b base) int { return cmp.Compare(b.Position, a.Position) })
	return slices.CompactFunc(bases, func(a, b base) bool { return bytes.Equal(a.data, b.data) }), cmp.Or(errManifests, errMemories)
}

// replayExactly passes no gap.
func replayExactly(ctx context.Context, f *files, repo wal.Repo, index *wal.Index, from base, end wal.Position) (*wal.State, error) {
	r := newRemains(f)
	r.State = wal.NewState(repo)
	if err := r.load(ctx, &wal.Index{Checkpoint: wal.Checkpoint{Position: from.Position, Inline: from.data}}); err != nil {
		return nil, err
	}
	records, _, err := index.RecordsAfter(ctx, r.Fingerprint(), f.get)
	for i := 0; i < len(records) && r.Position < end && err == nil && len(f.unreadable) == 0; i++ {
		r.Generation = records[i].Generation
		if err = r.applyRecord(ctx, records[i]); err == nil {
			r.EndRecord(records[i])
		}
	}
	if err == nil && (r.Position != end || len(f.unreadable) > 0) {
		err = fmt.Errorf("the log up to position %d: %w", end, errUnreadable)
	}
	return r.State, err
}
