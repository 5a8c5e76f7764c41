package packer

import (
	"errors"
	"math"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// Changes are found path by path, so they include a file that the client has under another name. Only all of the
// client's trees can show that. A monorepo's are megabytes, so they are read only as far as that could pay.
const (
	// treeBytesPerCopiedByte bounds the trees that a search reads.
	treeBytesPerCopiedByte = 2
	// If it can save largeCopyBytes, it also reads the tree that crosses that bound, however large.
	largeCopyBytes = 64 << 10
	// A tree that is not here costs up to several blocks, which come one at a time while the client has had no byte. A search
	// waits for minColdTrees, and for one more in each bytesPerColdTree that it can save, up to maxColdTrees.
	minColdTrees, maxColdTrees = 2, 32
	bytesPerColdTree           = 2 << 20
	// searching is the purpose of its memory, of which it takes up to searchedIDBytes for each id.
	searching       = "copies"
	searchedIDBytes = 96
)

// A copySearch looks for blobs of a plan in the trees of the client's commits.
type copySearch struct {
	*job
	// trees has the roots, and then the folders under them.
	trees idList
	// farRoots join trees only once that has been gone through, so that however many they are, they take nothing from the nearer ones.
	farRoots []git.ID
	// lastRoot is the place of the last pack that has a root, and places has those of the packs that have been met.
	lastRoot int
	places   map[*pack.File]int
	// blobs is those that may be under a root, and sizes about what each would take to send, until it is found.
	blobs idList
	sizes []int64
	// unfoundBytes is the sum of sizes.
	unfoundBytes int64
}

func (j *job) newCopySearch(roots, farRoots []git.ID) (*copySearch, error) {
	s := &copySearch{job: j, farRoots: farRoots, places: map[*pack.File]int{}}
	for _, id := range roots {
		s.trees.add(id)
	}
	for _, id := range slices.Concat(roots, farRoots) {
		root, err := j.Objects.Get(id)
		if err == nil {
			err = j.step(0)
		}
		if err != nil {
			return nil, err
		}
		place, isListed := s.Objects.PlaceOf(root)
		if !isListed { // It was found in a preferred pack.
			place = math.MaxInt
		}
		s.lastRoot = max(s.lastRoot, place)
	}
	return s, nil
}

// isLater reports whether an object's pack follows those of all the roots. Every prefix of packs is closed, so what it brings is under no root.
func (s *copySearch) isLater(o pack.Object) bool {
	place, isKnown := s.places[o.File]
	if !isKnown {
		place, _ = s.Objects.PlaceOf(o)
		s.places[o.File] = place
	}
	return place > s.lastRoot
}

// consider notes an object that is to be sent. IsKnown reports whether a delta's base is sent too, or is on the client.
func (s *copySearch) consider(o pack.Object, isKnown func(pack.Entry) (bool, error)) error {
	if o.Type != git.TypeBlob || s.isLater(o) || len(s.sizes) == maxPlanChanges {
		return s.step(0)
	}
	size := o.Length
	if o.Depth > 0 {
		entry, err := s.Objects.Entry(o)
		if err != nil {
			return err
		}
		if known, err := isKnown(entry); err != nil {
			return err
		} else if !known {
			size = o.Size
		}
	}
	if s.blobs.add(o.ID) {
		s.sizes = append(s.sizes, size)
		s.unfoundBytes += size
	}
	return s.reserve(len(s.sizes))
}

// reserve is called as one of the lists reaches each length.
func (s *copySearch) reserve(length int) error {
	const stride = 1024
	if length%stride != 0 {
		return s.step(0)
	}
	return cost.Of(s.ctx).Reserve(searching, searchedIDBytes*int64(len(s.sizes)+len(s.trees.ids)))
}

// find returns those of the blobs that it finds under the roots.
func (s *copySearch) find() (copies *idList, err error) {
	defer cost.Of(s.ctx).Release(searching)
	const entryBytes = 2 * git.MaxIDBytes
	copies = &idList{}
	if s.isRehearsal {
		return copies, nil // A borrower searches only the trees that it has.
	}
	isLarge := s.unfoundBytes >= largeCopyBytes
	allowedBytes := treeBytesPerCopiedByte * s.unfoundBytes
	visit := func(id git.ID, t git.Type) error {
		if t == git.TypeTree && len(s.trees.ids) < maxPlanObjects && s.trees.add(id) {
			return s.reserve(len(s.trees.ids))
		}
		if i := s.blobs.index(id); i >= 0 && copies.add(id) {
			s.unfoundBytes -= s.sizes[i]
		}
		return nil
	}
	coldTrees := min(minColdTrees+s.unfoundBytes/bytesPerColdTree, maxColdTrees)
	if !isLarge && s.Objects.Borrows() {
		coldTrees = 0 // It could save less than a call takes.
	}
	for i := 0; i < len(s.trees.ids) && s.unfoundBytes > 0 && allowedBytes > 0 && err == nil; i++ {
		if !s.Objects.CanReadAtOnce(s.trees.ids[i], allowedBytes) {
			coldTrees--
		}
		if coldTrees < 0 {
			break
		}
		var tree pack.Object
		if tree, err = s.Objects.Get(s.trees.ids[i]); err == nil {
			allowedBytes -= max(tree.Size, entryBytes)
			if allowedBytes < 0 && !isLarge {
				break
			}
			err = s.eachEntry(tree.ID, visit)
		}
		for i+1 == len(s.trees.ids) && len(s.farRoots) > 0 && err == nil {
			err = visit(s.farRoots[0], git.TypeTree)
			s.farRoots = s.farRoots[1:]
		}
	}
	return copies, err
}

// dropCopies takes out of the changes what is under the client's commits next to the span, or beyond a cut.
func (p *listPlan) dropCopies() error {
	if len(p.edges.ids) == 0 || p.sealed != nil {
		return nil
	}
	changes := p.ids[p.snapshotLen:]
	farRoots, err := p.treesBeyondCut()
	if err != nil {
		return err
	}
	if p.Objects.Borrows() {
		if err := p.Objects.GatherRows(changes[:min(len(changes), gatheredObjects)]); err != nil {
			return err
		}
	}
	s, err := p.newCopySearch(p.edges.ids, farRoots)
	for i := 0; i < len(changes) && err == nil; i++ {
		var o pack.Object
		if o, err = p.Objects.Get(changes[i]); err == nil {
			err = s.consider(o, func(e pack.Entry) (bool, error) { return e.BaseID == p.previous[i] || p.has(e.BaseID), nil })
		}
	}
	if err != nil {
		return err
	}
	copies, err := s.find()
	for i, id := range p.previous {
		// A version that was replaced before it was listed is the client's, and a later commit has brought it back.
		if p.index(id) > p.snapshotLen+i {
			copies.add(id)
		}
	}
	if err != nil || len(copies.ids) == 0 {
		return err
	}
	snapshot, previous := p.ids[:p.snapshotLen], p.previous
	p.idList = idList{}
	p.previous = nil
	for _, id := range snapshot {
		p.add(id)
	}
	for i, id := range changes {
		if !copies.has(id) {
			p.append(id, previous[i])
		}
	}
	return nil
}

// noteEdges notes the trees of those parents of a commit that the client has. The others are in the list by now.
func (p *listPlan) noteEdges(parents []git.ID) error {
	for _, id := range parents {
		if p.has(id) {
			continue
		}
		parent, err := p.Graph.Commit(id)
		if err != nil {
			return err
		}
		p.rereads.Note(id, parent.ParsedBytes)
		if p.rereads.Spent() {
			return errTooLarge
		}
		p.edges.add(parent.Tree)
	}
	return nil
}

// dropCopies is that of a listPlan, unless the client's trees have been marked in full.
func (p *bitmapPlanner) dropCopies() error {
	if len(p.edges) == 0 || len(p.wholeTrees) > 0 || p.backfills() || p.sealed != nil || !p.Filter.needsTrees() {
		return nil
	}
	s, err := p.newCopySearch(p.edges, nil)
	if err != nil {
		return err
	}
	isKnown := func(e pack.Entry) (bool, error) {
		at, err := p.places.Find(e.BaseID)
		if errors.Is(err, pack.ErrMissing) {
			return false, nil
		}
		return err == nil && (p.send.Has(at) || p.clientHas.Has(at)), err
	}
	for at := range p.send.All() {
		o, err := p.places.At(at)
		if err == nil && (s.isLater(o) || len(s.sizes) == maxPlanChanges) {
			break
		}
		if err == nil {
			err = s.consider(o, isKnown)
		}
		if err != nil {
			return err
		}
	}
	copies, err := s.find()
	for i := 0; i < len(copies.ids) && err == nil; i++ {
		var at place
		if at, err = p.places.Find(copies.ids[i]); err == nil {
			p.send.Clear(at)
			p.clientHas.Set(at)
		}
	}
	return err
}
