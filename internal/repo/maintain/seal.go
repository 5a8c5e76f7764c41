package maintain

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/segment"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Sealing moves what the default branch reaches into segments at the front of the list, from which a clone takes bytes with no plan.
// This file chooses what each segment has, sealpacks.go writes it, and sealtrim.go the packs that it leaves.
// journal/decisions/segments.md has the reasons for the sizes.

const (
	// A repository gets no segment until it has one part in unsealedShare of [Config.SegmentBytes].
	unsealedShare = 2
	// A segment is due once the branch has dueCommits more, since a cold clone reads blocks for each in turn. One
	// commit is enough if the packs from its own on have a part in lagShare of a full segment.
	dueCommits = 16
	lagShare   = 8
	// Short segments are taken into a new one if that is then segmentGrowth times the largest of them.
	segmentGrowth = 4
	// A fork copies at most maxBorrowedCommits into its segments, until most of its bytes are its own.
	maxBorrowedCommits = 4 * dueCommits
	// maxHeirs bounds a sealer's memory.
	maxHeirs = 1 << 18
)

// A sealer makes the segments that are due.
type sealer struct {
	*job
	// marks is where they may end, oldest first. They follow the segment that ends at since.
	marks []segment.Mark
	since git.ID
	// taken has, by name, how many bytes it has taken from each pack that is still listed.
	taken map[string]int64
	// heirs has the objects outside the segments whose bytes a segment had to take in, each with the object that has them there.
	// Inherited is like taken, for those bytes.
	heirs     map[git.ID]git.ID
	inherited map[string]int64
}

func (j *job) newSealer() *sealer {
	return &sealer{job: j, taken: map[string]int64{}, heirs: map[git.ID]git.ID{}, inherited: map[string]int64{}}
}

// noteHeir is given an object of a pack, and an earlier one that has most of its bytes.
func (s *sealer) noteHeir(p *wal.Pack, o pack.Object, heir git.ID) {
	if s.heirs[o.ID].IsZero() && len(s.heirs) < maxHeirs {
		s.heirs[o.ID] = heir
		s.inherited[p.Link.Name()] += o.Length
	}
}

// maySeal is false for a repository that must pay nothing for segments. It reads nothing.
func (e *env) maySeal(s *wal.State, format wal.Format) bool {
	hasSegments := s.SealedPacks() > 0
	isLarge := hasSegments || sum(sizes(s.Packs)) >= e.config.SegmentBytes/unsealedShare
	return format >= wal.Format9 && s.Life == wal.Alive && isLarge && (hasSegments || !mostlyBorrows(s))
}

// mostlyBorrows is true of a fork whose own copy of its history would cost more than all that it stores.
func mostlyBorrows(s *wal.State) bool {
	var balance int64
	for _, p := range s.Packs {
		if isLent(s, p) {
			balance += p.Link.Size
		} else {
			balance -= p.Link.Size
		}
	}
	return balance > 0
}

// seal makes segments up to the value that the default branch had when it began.
func (j *job) seal(ctx context.Context) error {
	if _, s := j.Replica.Latest(); s != nil && !j.maySeal(s, j.Replica.Format()) {
		return nil
	}
	defer j.unreserve()
	s := j.newSealer()
	for {
		if err := j.Step(ctx, jobs.TaskSeal, s.next); err != nil {
			return err
		}
		for len(s.taken) > 0 {
			trimmed := false
			err := j.Step(ctx, jobs.TaskSeal, func(ctx context.Context, snap *replica.Snapshot) (err error) {
				trimmed, err = s.trim(ctx, snap)
				return err
			})
			if err != nil {
				return err
			}
			if !trimmed {
				break
			}
		}
		if len(s.marks) == 0 {
			return nil
		}
	}
}

// sealedBranch returns the value of the default branch. An import brings that with its last slice, and until then has a ref of its own.
func sealedBranch(s *wal.State) (git.ID, error) {
	ref, found, err := s.Refs.Get(s.DefaultBranch)
	if !found && err == nil {
		ref, _, err = s.Refs.Get(wal.ImportRef)
	}
	return ref.ID, err
}

// isOnBranch reports whether a mark is among the first parents of the sealed branch.
func isOnBranch(ctx context.Context, snap *replica.Snapshot, m segment.Mark) (bool, error) {
	head, err := sealedBranch(snap.State)
	if err != nil || head.IsZero() || snap.Life != wal.Alive {
		return false, err
	}
	return segment.Descends(ctx, snap.Objects(ctx), head, m)
}

// next makes one segment, if one is due.
func (s *sealer) next(ctx context.Context, snap *replica.Snapshot) (err error) {
	goesOn := len(s.marks) > 0 && wal.LastSealed(snap.State.Segments()).Tip == s.since
	if goesOn {
		if goesOn, err = isOnBranch(ctx, snap, s.marks[len(s.marks)-1]); err != nil {
			return err
		}
	}
	if !goesOn {
		s.marks = nil
		if err := s.findMarks(ctx, snap); err != nil || len(s.marks) == 0 {
			return err
		}
	}
	d, err := s.newDraft(ctx, snap)
	if err != nil {
		return err
	}
	strides, err := d.gather(ctx, s.marks)
	if err != nil {
		return err
	}
	// A merge of the same packs would be wasted, or would leave a second copy of them. That matters only for much.
	if ordinary, large := d.contents.Bytes(); ordinary+large >= s.config.SegmentBytes/lagShare {
		if err := s.reserve(ctx, snap.State, snap.Position); err != nil {
			return err
		}
	}
	d.claimed = s.claimedByOthers(snap.State)
	clear(d.claimed[:snap.SealedPacks()]) // A collection reserves those too, though it leaves them.
	if err := d.absorb(); err != nil {
		return err
	}
	if err := d.publish(ctx, s.marks[len(s.marks)-1]); err != nil {
		return err
	}
	for i, f := range d.files {
		if share := d.contents[f]; share != nil {
			s.taken[snap.Packs[i].Link.Name()] += share.Bytes()
		}
	}
	for lost, heir := range d.heirs {
		if i := slices.Index(d.files, lost.File); i >= wal.LastSealed(d.kept).End {
			s.noteHeir(snap.Packs[i], lost, heir)
		}
	}
	s.since, s.marks = d.tip.ID, s.marks[strides:]
	return nil
}

// findMarks follows the branch back to the last segment that ends on it. So a force-push, or another
// default branch, leaves the later segments behind. It sets no marks unless a segment is due.
func (s *sealer) findMarks(ctx context.Context, snap *replica.Snapshot) error {
	if !s.maySeal(snap.State, s.Replica.Format()) {
		return nil
	}
	head, err := sealedBranch(snap.State)
	if err != nil || head.IsZero() {
		return err
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	places, isTip := map[*pack.File]int{}, map[git.ID]bool{}
	for i, f := range files {
		places[f] = i
	}
	for _, sealed := range snap.State.Segments() {
		isTip[sealed.Tip] = true
	}
	line, sparing := segment.Line{StrideBytes: s.segmentBytes() / lagShare}, mostlyBorrows(snap.State)
	oldest, borrowedCommits, hasRoom := len(files), 0, true
	s.since = git.ID{}
	err = segment.FirstParents(ctx, s.NewSource(files), head, func(o pack.Object) bool {
		p := snap.Packs[places[o.File]]
		switch {
		case isTip[o.ID]:
			s.since = o.ID
			return false
		case p.Loose() && line.Commits == 0: // Its fold would keep a second copy.
			return true
		case sparing && borrowed(snap.State, p):
			borrowedCommits++
		default:
			oldest = min(oldest, places[o.File])
		}
		line.Add(o)
		hasRoom = s.hasRoomFor(p.Link.Size) // Or each segment would read all of that pack.
		return hasRoom && borrowedCommits <= maxBorrowedCommits
	})
	isTooDear := !hasRoom || borrowedCommits > maxBorrowedCommits || (borrowedCommits > 0 && s.since.IsZero())
	if err != nil || isTooDear {
		return err
	}
	// A push's large blobs lie in the packs just before its commits.
	for oldest > snap.SealedPacks() && oldest < len(files) && snap.Packs[oldest-1].LargeBlobs {
		oldest--
	}
	if line.Commits-borrowedCommits >= dueCommits || sum(sizes(snap.Packs[oldest:])) >= s.config.SegmentBytes/lagShare {
		s.marks = line.Marks()
	}
	return nil
}

// A segmentDraft is a segment on its way to the log, valid while its snapshot is.
type segmentDraft struct {
	*job
	state *wal.State
	// files are those of all the state's packs, and source reads them.
	files  []*pack.File
	source *pack.Set
	// claimed says which of them another job may be about to replace. Its work would be lost if they moved.
	claimed []bool
	// kept is the segments that it follows.
	kept     []wal.Sealed
	tip      segment.Mark
	contents segment.Contents
	full     bool
	// earlierHeirs is the sealer's, and heirs what this segment adds.
	earlierHeirs map[git.ID]git.ID
	heirs        map[pack.Object]git.ID
}

func (s *sealer) newDraft(ctx context.Context, snap *replica.Snapshot) (*segmentDraft, error) {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return nil, err
	}
	segments := snap.State.Segments()
	kept := segments[:1+slices.IndexFunc(segments, func(old wal.Sealed) bool { return old.Tip == s.since })]
	return &segmentDraft{
		job: s.job, state: snap.State, files: files, source: s.NewSource(files), claimed: make([]bool, len(files)), kept: kept, contents: segment.Contents{},
		earlierHeirs: s.heirs,
	}, nil
}

// sealed returns the packs of the kept segments.
func (d *segmentDraft) sealed() *pack.Set {
	return pack.NewSet(nil, d.files[:wal.LastSealed(d.kept).End]...)
}

// gather adds strides until the segment is full, or there is as much to copy as it should hold in scratch files. It returns how many.
func (d *segmentDraft) gather(ctx context.Context, marks []segment.Mark) (count int, _ error) {
	d.Progressf("Sealing the default branch, from %v", wal.LastSealed(d.kept).Tip)
	var shortBytes int64
	for _, bytes := range d.shortSizes() {
		shortBytes += bytes
	}
	sealed, since := d.sealed(), wal.LastSealed(d.kept).Tip
	for batch := range slices.Chunk(marks, d.Width()) {
		strides := make([]segment.Contents, len(batch))
		err := d.InParallel(ctx, len(batch), func(ctx context.Context, i int) error {
			from := since
			if i > 0 {
				from = batch[i-1].ID
			}
			strides[i] = segment.Contents{}
			return packer.Missing(ctx, d.source, batch[i].ID, from, sealed, func(o pack.Object) {
				if _, hasHeir := d.earlierHeirs[o.ID]; hasHeir {
					strides[i].AddAsDelta(o)
				} else {
					strides[i].Add(o)
				}
			})
		})
		if err != nil {
			return 0, err
		}
		for i, stride := range strides {
			d.contents.AddAll(stride)
			d.tip, since = batch[i], batch[i].ID
			count++
			ordinary, _ := d.contents.Bytes()
			d.full = shortBytes+ordinary >= d.segmentBytes()
			if d.full || d.copiedBytes() >= d.segmentBytes() {
				return count, nil
			}
		}
	}
	return count, nil
}

// isMoved reports whether the i'th pack joins the segment as it is.
func (d *segmentDraft) isMoved(i int) bool {
	p := d.state.Packs[i]
	return p.LargeBlobs && !p.Condemned && !d.claimed[i] && d.contents.HasAllOf(d.files[i]) && d.contents[d.files[i]].OrdinaryBytes == 0
}

// copiedBytes leaves out the last pack of large blobs that it has begun, which more strides will most likely complete.
func (d *segmentDraft) copiedBytes() (total int64) {
	var begun int64
	for i, f := range d.files {
		if share := d.contents[f]; share != nil && !d.isMoved(i) {
			total += share.Bytes()
			if d.state.Packs[i].LargeBlobs {
				begun = share.Bytes()
			}
		}
	}
	return total - begun
}

// shortSizes returns those of the kept segments that a new one may take in, newest first.
func (d *segmentDraft) shortSizes() (list []int64) {
	for _, s := range slices.Backward(d.kept) {
		last := d.state.Packs[s.End-1]
		if s.Full || isLent(d.state, last) || !d.hasRoomFor(2*(sum(list)+last.Link.Size)) {
			break
		}
		list = append(list, last.Link.Size)
	}
	return list
}

// absorb takes in the short segments, as far as that is worth writing them again. A full segment takes them all.
func (d *segmentDraft) absorb() error {
	total, _ := d.contents.Bytes()
	largest, count := total, 0
	for i, bytes := range d.shortSizes() {
		total += bytes
		largest = max(largest, bytes)
		// One that is smaller than its successor would never be the largest of a run that has grown enough.
		if d.full || total >= segmentGrowth*largest || total <= trivialBytes || segmentGrowth*bytes <= total-bytes {
			count = i + 1
		}
	}
	end := wal.LastSealed(d.kept).End
	d.kept = d.kept[:len(d.kept)-count]
	return d.contents.AddFiles(d.files[wal.LastSealed(d.kept).End:end])
}
