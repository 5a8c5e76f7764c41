// Package rollup lets a small repository be started with one read. A rollup is a copy of the small files that a cold
// server would read one by one. It is only a cache: no log names it, and each file in it is checked against its link.
//
// It has one key in each generation. So the sweep takes it along with the files that it has copied. It is only ever swapped
// for a version that was there while its generation was open, so none lands behind that sweep.
package rollup

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	maxBytes = 1 << 20
	// minFiles is the fewest reads that are worth replacing. A checkpoint has that many files.
	minFiles    = 3
	readsAtOnce = 16
)

// isUseful reports whether a cold start from an index reads minFiles.
func isUseful(ix *wal.Index) bool {
	return ix.Checkpoint.Position > 0 || len(ix.Tail)-len(ix.Unsettled) >= minFiles
}

// Read returns the files of a repository's rollup, unchecked and by [bucket.Link.Name]. It returns none after any failure.
func Read(ctx context.Context, b bucket.Bucket, repo wal.Repo, ix *wal.Index) map[string][]byte {
	if !isUseful(ix) {
		return map[string][]byte{}
	}
	files, _ := read(ctx, b, repo, ix.Generation)
	return files
}

func read(ctx context.Context, b bucket.Bucket, repo wal.Repo, g wal.Generation) (map[string][]byte, bucket.Version) {
	files := map[string][]byte{}
	data, info, err := b.Get(ctx, repo.RollupKey(g), bucket.Absent, bucket.AnyStore())
	for err == nil && len(data) > 0 {
		var name, file []byte
		if name, data, err = wal.CutField(data); err == nil {
			file, data, err = wal.CutField(data)
			files[string(name)] = bytes.Clone(file) // Or one file that is kept would keep them all.
		}
	}
	return files, info.Version
}

// Write brings a repository's rollup up to date. Known is a version of its index that this server has written, in generation g.
func Write(ctx context.Context, b bucket.Bucket, repo wal.Repo, known bucket.Version, g wal.Generation) error {
	files, old := read(ctx, b, repo, g) // The read of the index then shows that g was still open.
	head, err := commit.ReadHead(ctx, b, repo, commit.Head{}, bucket.Listed(known))
	if err != nil || head.Version != known || !isUseful(head.Index) {
		return err // If another server has committed since, the rollup is that one's to write.
	}
	ix := head.Index
	s := &source{bucket: b, files: files}
	for _, record := range ix.Tail {
		if record.Carried != nil {
			s.files[record.Link(repo).Name()] = record.Carried
		}
	}
	if alive, err := ix.Alive(ctx, repo, s.read); err != nil || !alive {
		return err
	}
	links, err := s.startingLinks(ctx, repo, ix)
	if err != nil {
		return err
	}
	s.readAll(ctx, links)
	var data []byte
	for _, link := range links {
		if file := s.files[link.Name()]; file != nil {
			data = wal.AppendField(wal.AppendField(data, []byte(link.Name())), file)
		}
	}
	key := repo.RollupKey(g)
	if old == bucket.Absent {
		// One empty file with a random name, so that the version never recurs.
		if old, err = b.Swap(ctx, key, old, wal.AppendField(wal.AppendField(nil, []byte(wal.NewNonce().String())), nil)); err != nil {
			return err
		}
		if now, err := commit.ReadHead(ctx, b, repo, head); err != nil || now.Index.Generation != g {
			return err
		}
	}
	_, err = b.Swap(ctx, key, old, data, bucket.BackgroundIf(true))
	return err
}

// startingLinks returns the small files that a cold clone reads.
func (s *source) startingLinks(ctx context.Context, repo wal.Repo, ix *wal.Index) ([]bucket.Link, error) {
	m, err := ix.Checkpoint.Manifest(ctx, s.read)
	if err != nil {
		return nil, err
	}
	records, links, err := ix.RecordsAfter(ctx, ix.Checkpoint.Fingerprint(), s.read)
	if err != nil {
		return nil, err
	}
	links = slices.Concat(links, []bucket.Link{ix.Checkpoint.Link, m.Memory}, m.Tables)
	for _, segment := range m.Receipts {
		links = append(links, segment.Link)
	}
	for _, record := range records {
		links = append(links, record.Link(repo))
	}
	s.readAll(ctx, fitting(repo, links))
	// No verdict is worked out, so the list of packs is a guess. A wrong one costs a cold server a read.
	packs := slices.Clone(m.Facts.Packs)
	for _, record := range records {
		entries, _ := record.Decode(repo, s.files[record.Link(repo).Name()])
		for _, e := range entries {
			if r := e.Repack; r != nil {
				packs = slices.DeleteFunc(packs, func(p *wal.Pack) bool { return slices.Contains(r.Inputs, p.Link.Name()) })
				packs = append(packs, r.Outputs...)
			}
			if l := e.Seal; l != nil {
				packs = slices.DeleteFunc(packs, func(p *wal.Pack) bool { return slices.Contains(l.Emptied, p.Link.Name()) })
				packs = append(packs, l.Outputs...)
			}
		}
	}
	for _, p := range packs {
		if p.Tail.IsZero() {
			links = append(links, p.Link)
		} else {
			links = append(links, p.Tail)
		}
	}
	// The next checkpoint lets the sweep take a closed generation's records, and it would leave the copies.
	isClosed := func(link bucket.Link) bool {
		g, _ := repo.GenerationOf(link.Key)
		return g < ix.Generation && wal.KindOf(link.Key) == wal.KindRecord
	}
	return fitting(repo, slices.DeleteFunc(links, isClosed)), nil
}

// fitting returns as many small files as fit. Those that a fork borrows are left out, since their owner's sweep would not take the copies.
func fitting(repo wal.Repo, links []bucket.Link) (chosen []bucket.Link) {
	roomBytes := int64(maxBytes)
	for _, link := range links {
		if wal.OwnerOf(link.Key) == repo && link.Size <= min(roomBytes, bucket.BlockBytes) {
			chosen = append(chosen, link)
			roomBytes -= link.Size
		}
	}
	return chosen
}

// A source reads from the bucket only the files that it lacks.
type source struct {
	bucket bucket.Bucket
	mu     sync.Mutex
	files  map[string][]byte
}

// readAll leaves out the files that cannot be read.
func (s *source) readAll(ctx context.Context, links []bucket.Link) {
	var group errgroup.Group
	group.SetLimit(readsAtOnce)
	for _, link := range links {
		group.Go(guard.Func(func() error {
			_, _ = s.read(ctx, link)
			return nil
		}))
	}
	_ = group.Wait()
}

func (s *source) read(ctx context.Context, link bucket.Link) ([]byte, error) {
	s.mu.Lock()
	data := s.files[link.Name()]
	s.mu.Unlock()
	if int64(len(data)) == link.Size && link.Check(data) == nil {
		return data, nil
	}
	data, err := bucket.Read(ctx, s.bucket, link)
	if err != nil {
		data = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[link.Name()] = data
	return data, err
}
