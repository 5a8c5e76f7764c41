package pack

import (
	"sync"

	"kedge.dev/kedge/internal/git"
)

const (
	// MaxWants bounds the objects of one loan.
	MaxWants = 2048
	// MaxLoanBytes is about the most that one takes.
	MaxLoanBytes = 2 << 20
	// A larger entry is much of a block, and a larger body would keep the others waiting.
	maxLentEntryBytes = 64 << 10
	maxLentBodyBytes  = 1 << 20
	// maxNotedBytes bounds the bodies that are made for one loan. Most are lent as deltas.
	maxNotedBytes = 4 * MaxLoanBytes
	// lentOverheadBytes is about what a [Lent] takes beside its entry and its body.
	lentOverheadBytes = 200
)

// Parts says what is wanted of an object. Its row comes in any case.
type Parts uint8

// The parts.
const (
	PartRow Parts = 1 << iota
	PartEntry
	PartBody
	// PartLikely is whatever the reader of an object of its type usually needs next.
	PartLikely
)

// A Want asks a [Keeper] about one object.
type Want struct {
	_     struct{} `cbor:",toarray"`
	ID    git.ID
	Parts Parts
}

// Lent is what a [Keeper] says of one object. Any of its bytes may be nil.
type Lent struct {
	ID git.ID `cbor:"1,keyasint"`
	// Row and Entry are as the named pack has them. BaseRow comes with an offset delta.
	Pack    string  `cbor:"2,keyasint,omitempty"`
	Row     LentRow `cbor:"3,keyasint,omitzero"`
	Entry   []byte  `cbor:"4,keyasint,omitempty"`
	BaseRow LentRow `cbor:"5,keyasint,omitzero"`
	Body    []byte  `cbor:"6,keyasint,omitempty"`
}

// A LentRow ends with the next row's offset.
type LentRow struct {
	Number uint32 `cbor:"1,keyasint"`
	Bytes  []byte `cbor:"2,keyasint"`
}

// Named is a [Source] whose name always stands for the same bytes, on any server.
type Named interface{ Name() string }

func (l *Lent) isOf(f *File, row uint32) bool {
	source, ok := f.source.(Named)
	return ok && l.Row.Bytes != nil && l.Row.Number == row && l.Pack == source.Name()
}

func (l *Lent) bytes() int { return lentOverheadBytes + len(l.Entry) + len(l.Body) }

// or adds what an earlier loan had.
func (l Lent) or(earlier Lent) Lent {
	if l.Body == nil {
		l.Body = earlier.Body
	}
	if l.Row.Bytes == nil || (l.Entry == nil && l.Pack == earlier.Pack) {
		earlier.ID, earlier.Body = l.ID, l.Body
		return earlier
	}
	return l
}

// A Loan collects what a keeper will lend: what was asked for, and then what the rehearsal of a task reads. It is safe for concurrent use.
type Loan struct {
	// full is called once it has enough.
	full func()

	mu    sync.Mutex
	order []git.ID
	parts map[git.ID]Parts
	// asked is how many of order the borrower has named.
	asked int
	bytes int64
}

// NewLoan takes up to MaxWants. It calls full, perhaps often, once any further work would be wasted.
func NewLoan(wants []Want, full func()) *Loan {
	l := &Loan{full: full, parts: make(map[git.ID]Parts, len(wants))}
	for _, w := range wants {
		l.add(w.ID, w.Parts, 0)
	}
	l.asked = len(l.order)
	return l
}

func (l *Loan) add(id git.ID, parts Parts, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	had, isListed := l.parts[id]
	if l.bytes > maxNotedBytes || (!isListed && len(l.order) == MaxWants) {
		l.full()
		return
	}
	if !isListed {
		l.order = append(l.order, id)
	}
	if l.parts[id] = had | parts; had|parts != had {
		l.bytes += bytes
	}
}

func (l *Loan) wants() []Want {
	l.mu.Lock()
	defer l.mu.Unlock()
	wants := make([]Want, len(l.order))
	for i, id := range l.order {
		wants[i] = Want{ID: id, Parts: l.parts[id]}
	}
	return wants
}

// Noting returns a Set that adds to a loan whatever is found or read through it.
func (s *Set) Noting(l *Loan) *Set {
	next := *s
	next.noted = l
	return &next
}

func (s *Set) note(id git.ID, part Parts, bytes int64) {
	if s.noted != nil {
		s.noted.add(id, part, bytes)
	}
}

func (s *Set) noteBody(o Object) { s.note(o.ID, PartBody, max(o.Size, o.Length)) }

// of returns those of the parts that can be lent of an object.
func (p Parts) of(o Object) Parts {
	if p&PartLikely != 0 && o.Type != git.TypeBlob {
		p |= PartBody
	}
	if o.Type == git.TypeCommit { // It is small, and seldom only looked up.
		p |= PartBody
	}
	if o.Length > maxLentEntryBytes {
		p &^= PartEntry
	}
	if o.Size > maxLentBodyBytes || o.Length > maxLentBodyBytes {
		p &^= PartBody
	}
	return p
}

// Prepare reads what has been asked for, side by side, so that [Set.Lend] finds it here.
func (s *Set) Prepare(l *Loan) error {
	wants := l.wants()
	ids := make([]git.ID, len(wants))
	for i, w := range wants {
		ids[i] = w.ID
	}
	listed := s.Preferring(Tails{})
	err := gather(listed, ids, longGatherWidth, func(r *reader, id git.ID) error {
		_, _, err := r.First(id)
		return err
	})
	if err != nil {
		return err
	}
	var entries, bodies []Object
	var bytes int64
	for i := 0; i < len(wants) && bytes <= MaxLoanBytes; i++ {
		o, found, err := listed.First(wants[i].ID)
		if err != nil {
			return err
		}
		if parts := wants[i].Parts.of(o); found && parts&PartEntry != 0 {
			entries, bytes = append(entries, o), bytes+o.Length
		}
		if parts := wants[i].Parts.of(o); found && parts&PartBody != 0 {
			bodies, bytes = append(bodies, o), bytes+max(o.Size, o.Length)
		}
	}
	l.mu.Lock()
	l.bytes += bytes
	l.mu.Unlock()
	return s.readAll(entries, bodies)
}

func (s *Set) readAll(entries, bodies []Object) error {
	err := gather(s, entries, longGatherWidth, func(r *reader, o Object) error {
		_, err := o.entry(r.context())
		return err
	})
	if err == nil && len(entries) == 1 {
		_, err = s.Entry(entries[0])
	}
	if err == nil {
		err = gather(s, bodies, longGatherWidth, func(r *reader, o Object) error { return r.touch(o.ID) })
	}
	for i := 0; i < len(bodies) && err == nil; i++ {
		_, err = s.Body(bodies[i])
	}
	return err
}

// Lend returns as much of a loan as is here, of objects that the Set has. It waits for nothing, and makes no body.
func (s *Set) Lend(l *Loan) (loan []Lent) {
	r := s.impatient()
	r.noted = nil
	listed := r.Preferring(Tails{}) // The borrower may lack those, and they have no names.
	wants, bytes := l.wants(), 0
	for i := 0; i < len(wants) && bytes <= MaxLoanBytes; i++ {
		w := wants[i]
		// A push looks for an object's first form, and so does a fetch unless it has another in memory.
		o, isListed, _ := listed.First(w.ID) // The borrower reads whatever it is not lent.
		if !isListed {
			var found bool
			if o, found, _ = r.Find(w.ID); !found {
				continue
			}
		}
		lent, parts := Lent{ID: w.ID}, w.Parts.of(o)
		if parts&PartBody != 0 && i >= l.asked && isListed && l.canMake(o) {
			parts = PartEntry
		}
		lent.takeForm(o, parts&PartEntry != 0)
		if parts&PartBody != 0 {
			lent.Body, _ = s.cache.get(w.ID)
		}
		if lent.Row.Bytes != nil || lent.Body != nil {
			loan, bytes = append(loan, lent), bytes+lent.bytes()
		}
	}
	return loan
}

// canMake reports whether a borrower can make a body from its entry and the rest of the loan. Each version of a folder then takes a few bytes.
func (l *Loan) canMake(o Object) bool {
	if o.Length > maxLentEntryBytes {
		return false
	}
	e, err := o.entry(withoutWaiting)
	l.mu.Lock()
	defer l.mu.Unlock()
	return err == nil && (!e.IsDelta() || l.parts[e.BaseID]&PartBody != 0)
}

// takeForm copies an object's row and entry, unless they are in the tail, which every replica has.
func (l *Lent) takeForm(o Object, withEntry bool) {
	source, isNamed := o.File.source.(Named)
	withEntry = withEntry && o.Offset < o.File.tailStart()
	if !isNamed || (o.File.hasIndexInTail() && !withEntry) {
		return
	}
	l.Pack, l.Row = source.Name(), o.File.lendRow(o.Row)
	if !withEntry {
		return
	}
	e, err := o.entry(withoutWaiting)
	if e.Kind == KindOffsetDelta {
		l.BaseRow = o.File.lendRow(e.BaseRow)
	}
	if err == nil && (e.Kind != KindOffsetDelta || l.BaseRow.Bytes != nil) {
		l.Entry = e.Raw
	}
}

// lendRow has no bytes unless they are here, and sound.
func (f *File) lendRow(n uint32) LentRow {
	data, _ := f.appendRows(withoutWaiting, nil, int(n), 1)
	if row := (LentRow{Number: n, Bytes: data}); f.decodeLent(row, new(Object)) {
		return row
	}
	return LentRow{}
}
