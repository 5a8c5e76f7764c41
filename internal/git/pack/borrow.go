package pack

import (
	"context"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/git"
)

// A server with few requests has few blocks, and each that it reads brings it one row, or one link of a chain. So a request can borrow
// rows, entries and bodies from a [Keeper], many in one call (lend.go is the other side). A loan is only a saving:
//
//   - A row is taken only where the request's own pack has led to it, through its filter and its hash table. It must have that
//     pack's name, the row's checksum, and the id that was sought. So no loan makes an object exist, or hides one.
//   - An entry must have the checksum that its row gives, and the row of its base the offset that the entry gives.
//   - A body is taken only for an object that has been found, and must have its hash.

const (
	// A request makes up to maxLoans, and no more once it has maxBorrowedBytes. A long read does better with blocks.
	maxLoans         = 24
	maxBorrowedBytes = 4 << 20
	// Entries that are read one after another often share a block, so only maxEntryLoans are for one alone.
	maxEntryLoans = 3
)

// A Keeper is elsewhere, and can read a repository's packs without waiting.
type Keeper interface {
	// Borrow returns any part of what is wanted, and of what a task would read.
	Borrow(ctx context.Context, wants []Want, task []byte) Answer
	// Reject says that something which it has lent is wrong.
	Reject()
}

// An Answer is that of a [Keeper].
type Answer struct {
	Lent []Lent `cbor:"1,keyasint,omitempty"`
	// IsLast says that the keeper should not be asked again.
	IsLast bool `cbor:"2,keyasint,omitempty"`
	// IsBehind says that it lacks what the task begins with. It may have that by the next call.
	IsBehind bool `cbor:"3,keyasint,omitempty"`
}

// A Borrower has the loans of one request.
type Borrower struct {
	keeper Keeper
	// here is the shortcut's entries, as far as those need no wait.
	here      Entries
	impatient *borrowing

	mu    sync.Mutex
	lent  map[git.ID]Lent
	asked map[git.ID]Parts
	// expected and task go with the next loan.
	expected          []func() []Want
	task              []byte
	loans, entryLoans int
	bytes             int
	isOver            bool
}

// borrowing is the context of a Set that has a Borrower. A File is read with nothing else.
type borrowing struct {
	context.Context
	borrower *Borrower
}

// NewBorrower returns one that asks for no body which it can make from here.
func NewBorrower(k Keeper, here Entries) *Borrower {
	b := &Borrower{keeper: k, here: here}
	b.impatient = &borrowing{withoutWaiting, b}
	return b
}

// Borrowing returns a Set that tries b, unless that is nil, before it waits for a block. S must be from [Set.For]. Like a shortcut, it hides damage.
func (s *Set) Borrowing(b *Borrower) *Set {
	if b == nil || s == nil || s.ctx == nil {
		return s
	}
	next := *s
	next.ctx = &borrowing{withoutBorrower(s.ctx), b}
	next.fallback = s.fallback.Borrowing(b)
	return &next
}

// borrowerOf returns nil if there is none.
func borrowerOf(ctx context.Context) *Borrower {
	if c, ok := ctx.(*borrowing); ok {
		return c.borrower
	}
	return nil
}

func withoutBorrower(ctx context.Context) context.Context {
	if c, ok := ctx.(*borrowing); ok {
		return c.Context
	}
	return ctx
}

// Borrows reports whether the Set would now ask a keeper for what it lacks.
func (s *Set) Borrows() bool { return s != nil && borrowerOf(s.ctx).mayAsk(s.ctx) }

func (b *Borrower) mayAsk(ctx context.Context) bool {
	if b == nil || ctx.Err() != nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.isOver
}

// Expect names bodies that will soon be read, and a task, which may be nil. If anything has to be borrowed, those come with it.
func (s *Set) Expect(bodies func() []git.ID, task []byte) {
	if !s.Borrows() {
		return
	}
	b := borrowerOf(s.ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.expected = append(b.expected, func() []Want { return s.lacking(bodies(), PartBody) })
	if task != nil {
		b.task = task
	}
}

// ask borrows what has not been asked for before.
func (b *Borrower) ask(ctx context.Context, wants ...Want) {
	b.mu.Lock()
	if wants = b.unaskedLocked(wants); len(wants) == 0 || b.isOver {
		b.mu.Unlock()
		return
	}
	expected, task := b.expected, b.task
	b.expected, b.task = nil, nil
	b.loans++
	b.isOver = b.loans >= maxLoans
	b.mu.Unlock()

	for _, more := range expected {
		others := more()
		b.mu.Lock()
		wants = append(wants, b.unaskedLocked(others)...)
		b.mu.Unlock()
	}
	answer := b.keeper.Borrow(withoutBorrower(ctx), wants[:min(len(wants), MaxWants)], task)

	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range answer.Lent {
		b.lent[l.ID] = l.or(b.lent[l.ID])
		b.bytes += l.bytes()
	}
	if answer.IsBehind {
		b.task = task
	}
	b.isOver = b.isOver || answer.IsLast || b.bytes >= maxBorrowedBytes
}

func (b *Borrower) unaskedLocked(wants []Want) []Want {
	if b.asked == nil {
		b.asked, b.lent = map[git.ID]Parts{}, map[git.ID]Lent{}
	}
	return slices.DeleteFunc(wants, func(w Want) bool {
		before := b.asked[w.ID]
		b.asked[w.ID] |= w.Parts
		return before == b.asked[w.ID]
	})
}

func (b *Borrower) get(id git.ID) Lent {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lent[id]
}

// reject ends the borrowing, and forgets all that was lent.
func (b *Borrower) reject() {
	b.mu.Lock()
	clear(b.lent)
	b.isOver = true
	b.mu.Unlock()
	b.keeper.Reject()
}

// loadSought is loadOnce for a row to which the hash table has led the search for an id.
func (f *File) loadSought(ctx context.Context, n int, id *git.ID, o *Object) error {
	b := borrowerOf(ctx)
	if b == nil || f.hasRow(n) {
		return f.loadOnce(ctx, n, o)
	}
	l := b.get(*id)
	if l.Row.Bytes == nil && ctx.Err() == nil {
		b.ask(ctx, Want{ID: *id, Parts: PartRow | PartLikely})
		l = b.get(*id)
	}
	if l.isOf(f, uint32(n)) {
		if f.decodeLent(l.Row, o) && o.ID == *id {
			return nil
		}
		b.reject()
	}
	return f.loadOnce(ctx, n, o)
}

func (f *File) decodeLent(row LentRow, o *Object) bool {
	return len(row.Bytes) == rowBytes(f.hash)+offsetBytes && f.decode(int(row.Number), row.Bytes, o) == nil
}

func (f *File) hasRow(n int) bool {
	at := f.rowsStart + int64(n*rowBytes(f.hash))
	return n < 0 || n >= f.count || (f.has(at) && f.has(at+int64(rowBytes(f.hash))+offsetBytes-1))
}

// has reports whether a byte can be read without a wait, as far as the source can tell.
func (f *File) has(offset int64) bool {
	source, ok := f.source.(Resident)
	return !ok || offset >= f.tailStart() || source.Has(offset)
}

// entry returns that of o, if it is here or can be borrowed.
func (b *Borrower) entry(ctx context.Context, o Object) (Entry, bool) {
	if o.IsHere() {
		if e, err := o.entryOnce(withoutWaiting); err == nil { // The row of its base may be missing.
			return e, true
		}
	}
	if o.Length > maxLentEntryBytes {
		return Entry{}, false
	}
	l := b.get(o.ID)
	if l.Entry == nil && ctx.Err() == nil && b.mayAskForEntry() {
		b.ask(ctx, Want{ID: o.ID, Parts: PartEntry})
		l = b.get(o.ID)
	}
	if l.Entry == nil || !l.isOf(o.File, o.Row) {
		return Entry{}, false
	}
	e, err := o.check(l.Entry)
	isSound := err == nil
	if e.Kind == KindOffsetDelta {
		e.lentBase = new(Object)
		isSound = o.File.decodeLent(l.BaseRow, e.lentBase) && e.lentBase.Offset == o.Offset-e.BaseDistance
		e.BaseID, e.BaseRow = e.lentBase.ID, e.lentBase.Row
	}
	if !isSound {
		b.reject()
	}
	return e, isSound
}

func (b *Borrower) mayAskForEntry() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.entryLoans++
	return b.entryLoans <= maxEntryLoans
}

// known returns the body of an object that has been found, if that is cached or has been lent.
func (r *reader) known(o Object) ([]byte, bool) {
	body, ok := r.cache.get(o.ID)
	b := borrowerOf(r.ctx)
	if ok || b == nil {
		return body, ok
	}
	if body = b.get(o.ID).Body; body == nil {
		return nil, false
	}
	hasher := git.NewHasher(o.ID.Hash())
	hasher.Start(o.Type, int64(len(body)))
	_, _ = hasher.Write(body) // A hash takes anything.
	if id, collides := hasher.Finish(); collides || id != o.ID {
		b.reject()
		return nil, false
	}
	r.cache.Put(o.ID, body)
	return r.tally(body), true
}

// borrowBody asks for what the making of a body lacks. It reports whether to go on through the packs, and leave out the shortcut.
func (r *reader) borrowBody(id git.ID) bool {
	if !r.Borrows() {
		return false
	}
	b := borrowerOf(r.ctx)
	if lacked, ok := r.impatient().lackingBody(id); ok {
		b.ask(r.ctx, Want{ID: lacked, Parts: PartBody})
		return b.get(lacked).Body != nil
	}
	_, isCached := r.cache.get(id)
	return !isCached
}

// borrow asks, in one call, for the parts of some objects that are not here. Each part implies the row.
func (s *Set) borrow(ids []git.ID, part Parts) {
	if s.Borrows() {
		borrowerOf(s.ctx).ask(s.ctx, s.lacking(ids, part)...)
	}
}

func (s *Set) lacking(ids []git.ID, part Parts) (wants []Want) {
	r := s.impatient()
	r.counted = nil
	for _, id := range ids[:min(len(ids), MaxWants)] {
		o, found, err := r.First(id)
		if err != nil {
			wants = append(wants, Want{ID: id, Parts: PartRow | part&PartEntry})
		} else if found && part == PartEntry && o.Length <= maxLentEntryBytes {
			if _, err := o.entry(r.ctx); err != nil {
				wants = append(wants, Want{ID: id, Parts: PartEntry})
			}
		}
		if part == PartBody {
			if lacked, ok := r.lackingBody(id); ok {
				wants = append(wants, Want{ID: lacked, Parts: PartBody})
			}
		}
	}
	return wants
}

// lackingBody returns the object whose body an impatient reader lacks, to make that of id. What has just been pushed is
// here, and perhaps not yet at the keeper. So that is the first of its bases that is older.
func (r *reader) lackingBody(id git.ID) (_ git.ID, lacks bool) {
	b := borrowerOf(r.ctx)
	for range MaxDepth + 1 {
		if _, isCached := r.cache.get(id); isCached || b.get(id).Body != nil {
			return id, false
		}
		o, found, err := r.First(id)
		if (!found && err == nil) || o.Size > maxLentBodyBytes {
			return id, false
		}
		if found && o.Offset >= o.File.tailStart() {
			e, err := o.entry(r.ctx)
			if err != nil || !e.IsDelta() {
				return id, false
			}
			id = e.BaseID
			continue
		}
		if found {
			r.tried = nil
			_, found, _ = r.read(o)
		}
		if !found {
			_, found, _ = r.BodyFrom(b.here, id)
		}
		return id, !found
	}
	return id, false
}

// Replaced returns a commit's parents, and the earlier versions of the trees that were pushed with it. That is for a commit
// which is still in the small pack that brought it, and it waits for nothing.
func (s *Set) Replaced(commit git.ID) (ids []git.ID) {
	r := s.impatient()
	o, found, _ := r.Find(commit)
	if !found || o.Type != git.TypeCommit || o.Offset < o.File.tailStart() || o.File.count > MaxGathered {
		return nil
	}
	if body, ok := s.BodyIfHere(o); ok {
		parsed, _ := git.ParseCommit(body) // The plan will report any fault.
		ids = slices.Clone(parsed.Parents[:min(len(parsed.Parents), 2)])
	}
	for form, err := range o.File.Rows(r.ctx, 0, o.File.count) {
		if err == nil && form.Type == git.TypeTree && form.Depth > 0 {
			if e, err := form.entry(withoutWaiting); err == nil && e.Kind == KindRefDelta {
				ids = append(ids, e.BaseID)
			}
		}
	}
	return ids
}
