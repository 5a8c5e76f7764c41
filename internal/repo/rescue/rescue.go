// Package rescue reads what is left of a repository whose files the bucket has lost.
//
// A replica shows a position whole or not at all. This package instead replays the log
// past its gaps (this file), takes what it can from files that the log no longer leads to
// (unlinked.go), and then keeps the refs whose objects are all there (whole.go). It writes
// nothing to the bucket, and nothing that it returns is served unchecked.
//
// A repair asks it for what a lost file of upkeep has replaced (replaced.go, checkpoints.go).
package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	filesAtOnce      = 8
	objectCacheBytes = 256 << 20
)

// errUnreadable means that the bucket has no good bytes for a link.
var errUnreadable = errors.New("missing from the bucket, or damaged")

// Remains is what could be read of a repository.
type Remains struct {
	*wal.State
	// Gaps says, for a person, which parts of the log are lost. If there are any, refs may
	// be absent or have another value, and nothing can say which.
	Gaps []string
	// MayLackDeletion says that a gap may hide one, so that all before it is an earlier repository's.
	MayLackDeletion bool

	files   *files
	objects *pack.Set
	// stored is all the repository's keys, newest first, and in the end those that it borrows. It is nil unless changes are lost.
	stored []bucket.Info
	// incarnations is those that have LFS objects among them.
	incarnations map[wal.Incarnation]bool
	// borrowedLFS has, by oid, the keys that are pinned for it.
	borrowedLFS map[string]string
	// replaced is the names and old values of the updates that have been applied.
	replaced map[git.Ref]bool
	// doubts is by ref, oldest first.
	doubts map[string][]doubt
	// unproven is the refs that may be those of an earlier repository of the name.
	unproven []git.Ref
	// known, unless nil, is the refs at knownAt. All later verdicts are guesses.
	known   *refs.Map
	knownAt wal.Position
	// hashInDoubt is for hash.go.
	hashInDoubt bool
}

func newRemains(f *files) *Remains {
	return &Remains{files: f, borrowedLFS: map[string]string{}, replaced: map[git.Ref]bool{}, doubts: map[string][]doubt{}}
}

// Read reads a repository into space, which must outlast the result.
func Read(ctx context.Context, b bucket.Bucket, repo wal.Repo, space *scratch.Space) (*Remains, error) {
	f := newFiles(b, space)
	// A file may only have been swept. It is lost if a later index leads to it again.
	for {
		before := f.unreadable
		f.unreadable = map[string]bool{}
		r := newRemains(f)
		if err := r.replay(ctx, repo); err != nil {
			return nil, err
		}
		if err := cmp.Or(r.settleHash(), r.openPacks(ctx)); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(r.LostFiles(), func(key string) bool { return !before[key] }) {
			return r, nil
		}
	}
}

// LostFiles returns the keys that could not be read whole.
func (r *Remains) LostFiles() []string { return slices.Sorted(maps.Keys(r.files.unreadable)) }

// gap notes what has gone with a file, or returns the error if it is of another kind.
func (r *Remains) gap(ctx context.Context, err error, format string, args ...any) error {
	if !errors.Is(err, errUnreadable) {
		return err
	}
	r.Gaps = append(r.Gaps, fmt.Sprintf(format, args...))
	r.hashInDoubt = true
	return r.list(ctx)
}

func (r *Remains) replay(ctx context.Context, repo wal.Repo) error {
	head, err := commit.ReadHead(ctx, r.files.bucket, repo, commit.Head{})
	if err != nil {
		return err
	}
	index := head.Index
	r.State = wal.NewState(repo)
	if err := r.load(ctx, index); err != nil {
		return err
	}
	records, _, err := index.RecordsAfter(ctx, r.Fingerprint(), r.files.get)
	if err != nil {
		records = index.Tail
	}
	start := index.Position
	for _, record := range records {
		start -= wal.Position(record.Entries)
	}
	if err := r.gap(ctx, err, "the changes at positions %d to %d", r.Position+1, start); err != nil {
		return err
	}
	generationOf := func(i int) wal.Generation {
		if i == len(records) {
			return index.Generation
		}
		return records[i].Generation
	}
	if err != nil && generationOf(0) != r.Generation {
		r.noteLostEnd(r.Position)
	}
	r.Position = start
	for i, record := range records {
		first, end := r.Position+1, r.Position+wal.Position(record.Entries)
		r.Generation = record.Generation
		err := r.applyRecord(ctx, record)
		if err != nil && generationOf(i+1) != record.Generation {
			r.noteLostEnd(first - 1)
		}
		if err := r.gap(ctx, err, "the changes at positions %d to %d", first, end); err != nil {
			return err
		}
		r.Position = end
		r.EndRecord(record)
	}
	return nil
}

// load reads the checkpoint.
func (r *Remains) load(ctx context.Context, index *wal.Index) error {
	manifest, err := index.Checkpoint.Manifest(ctx, r.files.get)
	if err != nil {
		if err := r.gap(ctx, err, "the checkpoint at position %d", index.Checkpoint.Position); err != nil {
			return err
		}
		return r.loadUnlinkedTables(ctx, index.Checkpoint)
	}
	// The memory and the receipts hold no refs, but without them a replay may apply a push
	// that the log refused as late or repeated.
	doWithout := func(err error, what string) error {
		if !errors.Is(err, errUnreadable) {
			return err
		}
		if index.Position > manifest.Position {
			r.Gaps = append(r.Gaps, fmt.Sprintf("the %s up to position %d", what, manifest.Position))
		}
		return nil
	}
	var memory []byte
	if !manifest.Memory.IsZero() {
		if memory, err = r.files.get(ctx, manifest.Memory); err != nil {
			manifest.Memory = bucket.Link{}
		}
	}
	if err := doWithout(err, "verdicts"); err != nil {
		return err
	}
	tables, err := r.openTables(ctx, manifest.Tables)
	if err != nil {
		return err
	}
	r.State, err = wal.Load(r.Repo, manifest, tables, memory)
	if err != nil {
		return err
	}
	return doWithout(r.LoadReceipts(ctx, r.files.get), "answers to idempotency keys")
}

func (r *Remains) openTables(ctx context.Context, links []bucket.Link) (tables []*refs.Table, err error) {
	for _, link := range links {
		data, err := r.files.get(ctx, link)
		if err == nil {
			var table *refs.Table
			table, err = refs.OpenTable(data)
			tables = append(tables, table)
		}
		if err := r.gap(ctx, err, "the refs in %s", link.Key); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// openRefs fails for a lost table, since a restore would take that for a backup with no refs.
func (r *Remains) openRefs(ctx context.Context, link bucket.Link) (*refs.Map, error) {
	data, err := r.files.get(ctx, link)
	if err != nil {
		return nil, err
	}
	table, err := refs.OpenTable(data)
	return refs.NewMap(table), err
}

func (r *Remains) applyRecord(ctx context.Context, record wal.RecordRef) error {
	entries, err := record.Read(ctx, r.Repo, r.files.get)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if e.Restore != nil {
			e.Restore.Open = func(link bucket.Link) (*refs.Map, error) { return r.openRefs(ctx, link) }
		}
		if record.Carried != nil && len(e.Inline) > 0 {
			r.files.keep(e.Push.Pack.Link, e.Inline)
		}
		if err := r.apply(e); err != nil {
			return err
		}
		if r.Log.Forked == r.Position {
			tables, err := r.openTables(ctx, r.Tables)
			if err != nil {
				return err
			}
			r.OpenTables(tables)
		}
	}
	return nil
}

// apply keeps an entry from being refused for want of what was lost. The log has refused pushes
// too, and no verdicts. So after a gap an old value is believed unless an earlier push has
// replaced it, and a wrong guess lasts only until the ref's next push. No guess deletes a ref.
func (r *Remains) apply(e *wal.Entry) error {
	if len(r.Gaps) > 0 && r.known == nil {
		r.known, r.knownAt = r.Refs.Clone(), r.Position
	}
	if len(r.files.unreadable) > 0 {
		e.After = wal.Fingerprint{}
	}
	if r.stored != nil && e.Push != nil {
		e.Push.Believe()
	}
	var (
		logged  []wal.Update
		befores []git.ID
	)
	for i := 0; e.Push != nil && i < len(e.Push.Updates); i++ {
		u := &e.Push.Updates[i]
		old := git.Ref{Name: u.Name, ID: u.Old}
		logged = append(logged, *u)
		current, _, err := r.Refs.Get(u.Name)
		if err != nil {
			return err
		}
		befores = append(befores, current.ID)
		if r.stored != nil && current.ID != u.Old && !r.replaced[old] {
			u.Old, u.New, e.Since = current.ID, cmp.Or(u.New, current.ID), r.Position
		}
	}
	believed := r.believeHash(e)
	verdict, err := r.Apply(e)
	if believed && verdict.Code == wal.Accepted {
		r.hashInDoubt = false
	}
	if r.Log.Deleted == r.Position { // What was in doubt is not the next repository's.
		r.doubts, r.unproven = map[string][]doubt{}, nil
	}
	for i, u := range logged {
		if verdict.Code == wal.Accepted {
			r.replaced[git.Ref{Name: u.Name, ID: u.Old}] = true
		}
		if len(r.Gaps) > 0 {
			r.noteVerdict(u, befores[i], verdict.Code == wal.Accepted)
		}
	}
	return err
}

// openPacks takes damaged packs too, since each object in them has a checksum of its own.
func (r *Remains) openPacks(ctx context.Context) error {
	var links []bucket.Link
	for _, p := range r.Packs {
		links = append(links, p.Link)
	}
	// After a gap the list of packs may be wrong, and one too many does no harm.
	if err := r.listBorrowed(ctx); err != nil {
		return err
	}
	for _, link := range r.unlinked(wal.KindPack) {
		if !slices.ContainsFunc(r.Packs, func(p *wal.Pack) bool { return p.Link.Key == link.Key }) {
			links = append(links, link)
		}
	}
	contents, err := r.files.getAll(ctx, links)
	if err != nil {
		return err
	}
	inline, err := r.unlinkedInlinePacks(ctx)
	if err != nil {
		return err
	}
	var packs []*pack.File
	for _, data := range append(contents, inline...) {
		if file, err := pack.Salvage(data); err == nil {
			packs = append(packs, file)
		} else if errors.Is(err, pack.ErrVersion) {
			return err
		}
	}
	r.objects = pack.NewSet(pack.NewCache(objectCacheBytes), packs...)
	return nil
}

// OpenLFS returns the unchecked bytes of an LFS object, or [bucket.ErrNotFound].
func (r *Remains) OpenLFS(ctx context.Context, oid string) (io.Reader, error) {
	prefixes, err := r.lfsPrefixes(ctx, oid)
	for i := 0; i < len(prefixes) && err == nil; i++ {
		var stored []bucket.Info
		if stored, err = r.files.bucket.List(ctx, prefixes[i], "", 1); len(stored) > 0 {
			return bucket.Stream(ctx, r.files.bucket, stored[0]), nil
		}
	}
	return nil, cmp.Or(err, bucket.ErrNotFound)
}

// files reads from the bucket, and each good file only once.
type files struct {
	bucket bucket.Bucket
	space  *scratch.Space

	mu         sync.Mutex
	read       map[string][]byte
	unreadable map[string]bool
}

func newFiles(b bucket.Bucket, space *scratch.Space) *files {
	return &files{bucket: b, space: space, read: map[string][]byte{}, unreadable: map[string]bool{}}
}

// getAll returns what there is of each file, which may be damaged or nothing.
func (f *files) getAll(ctx context.Context, links []bucket.Link) ([][]byte, error) {
	contents := make([][]byte, len(links))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for i, link := range links {
		group.Go(func() (err error) {
			if contents[i], err = f.get(ctx, link); errors.Is(err, errUnreadable) {
				return nil
			}
			return err
		})
	}
	return contents, group.Wait()
}

func nameOf(link bucket.Link) string { return fmt.Sprint(link.Name(), link.Sums == nil) }

// keep supplies bytes that the bucket may have only in the index.
func (f *files) keep(link bucket.Link, data []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.read[nameOf(link)] = data
}

// get is a [wal.ReadFile] that returns the bytes of a damaged file along with the error.
// A link with no sums is not checked, and what is read for it is given to no other.
func (f *files) get(ctx context.Context, link bucket.Link) ([]byte, error) {
	name := nameOf(link)
	f.mu.Lock()
	data, known := f.read[name]
	f.mu.Unlock()
	if known {
		return data, nil
	}
	data, intact, err := f.download(ctx, link)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !intact {
		f.unreadable[link.Key] = true
		return data, fmt.Errorf("%s: %w", link.Key, errUnreadable)
	}
	f.read[name] = data
	return data, nil
}

func (f *files) download(ctx context.Context, link bucket.Link) (data []byte, intact bool, err error) {
	spool, buffer := f.space.Spool(), make([]byte, min(link.Size, bucket.ChunkBytes))
	intact = true
	for i := 0; spool.Len() < link.Size; i++ {
		start, end := link.Chunk(i)
		chunk := buffer[:end-start]
		err := f.bucket.ReadAt(ctx, link.Key, chunk, link.Offset+start)
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		intact = intact && (link.Sums == nil || link.CheckChunk(i, chunk) == nil)
		if _, err := spool.Write(chunk); err != nil {
			return nil, false, err
		}
	}
	data, err = spool.Finish()
	return data, intact, err
}
