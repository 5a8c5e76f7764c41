package rescue

import (
	"context"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

// Sorted is the refs of a position.
type Sorted struct {
	// Whole have all their objects, and values that the repository is known to have given them.
	Whole []git.Ref
	// Guessed have all their objects, but the log may have refused their changes after a gap, or deleted their repository in it.
	Guessed []git.Ref
	// Unowned have all their objects, but may be those of an earlier repository of the name.
	Unowned []git.Ref
	// Broken lack some object, or are of an earlier repository that had the other hash.
	Broken []git.Ref
}

// Sort divides the refs of a position.
func (r *Remains) Sort(ctx context.Context, at wal.Position) (s Sorted, err error) {
	if at > r.Position {
		return s, fmt.Errorf("position %d not found: the log ends at %d", at, r.Position)
	}
	if err := history.CheckReadable(r.State, at); err != nil {
		return s, err
	}
	undone, err := history.Undo(ctx, r.State, r.files.get, at)
	if err != nil {
		return s, err
	}
	w := &walk{objects: r.objects, whole: map[git.ID]bool{}}
	for ref, err := range history.Refs(r.State, undone) {
		switch {
		case err != nil:
			return s, err
		case !ref.ID.Fits(r.ObjectHash) || !w.isWhole(ctx, ref.ID):
			s.Broken = append(s.Broken, ref)
		case r.isGuessed(ref, at):
			s.Guessed = append(s.Guessed, ref)
		default:
			s.Whole = append(s.Whole, ref)
		}
	}
	isNamed := map[string]bool{}
	for _, ref := range slices.Concat(s.Whole, s.Guessed, s.Broken) {
		isNamed[ref.Name] = true
	}
	for _, ref := range r.unproven {
		if !isNamed[ref.Name] && ref.ID.Fits(r.ObjectHash) && w.isWhole(ctx, ref.ID) {
			s.Unowned = append(s.Unowned, ref)
		}
	}
	if err := ctx.Err(); err != nil {
		return s, err
	}
	// All of that was read from mapped files, whose damage must not pass for the bucket's.
	return s, r.files.space.Check()
}

// WritePack writes a Git pack of all that some whole refs reach.
func (r *Remains) WritePack(ctx context.Context, w io.Writer, whole []git.Ref) error {
	if len(whole) == 0 {
		_, err := w.Write((&compose.Pack{Hash: r.ObjectHash}).Bytes())
		return err
	}
	tips := make([]git.ID, len(whole))
	for i, ref := range whole {
		tips[i] = ref.ID
	}
	slices.SortFunc(tips, git.ID.Compare)
	return upload.WritePack(ctx, w, r.objects, nil, slices.Compact(tips))
}

// A walk remembers of each object whether all that it reaches can be read.
type walk struct {
	objects *pack.Set
	whole   map[git.ID]bool
}

// isWhole keeps its own stack, since a history can be millions of commits deep.
func (w *walk) isWhole(ctx context.Context, tip git.ID) bool {
	type frame struct {
		id git.ID
		// left is the links that have yet to be followed.
		left []git.ID
	}
	path := []frame{{left: []git.ID{tip}}}
	for ctx.Err() == nil {
		top := &path[len(path)-1]
		if len(top.left) == 0 {
			if len(path) == 1 {
				return true
			}
			w.whole[top.id] = true
			path = path[:len(path)-1]
			continue
		}
		id := top.left[0]
		top.left = top.left[1:]
		whole, known := w.whole[id]
		if whole {
			continue
		}
		if !known {
			w.whole[id] = false // It stays so unless all its links prove whole.
			if links, err := w.links(id); err == nil {
				path = append(path, frame{id, links})
				continue
			}
		}
		break
	}
	return false
}

// links returns what an object names and is not known to be whole, if it can be read.
func (w *walk) links(id git.ID) (links []git.ID, err error) {
	var o pack.Object
	// An object may be stored more than once, and a pack is written from either of these forms.
	for _, find := range []func(git.ID) (pack.Object, error){w.objects.Oldest, w.objects.Get} {
		form, err := find(id)
		if err == nil && (form.File != o.File || form.Row != o.Row) {
			err = w.objects.CheckChain(form)
		}
		if err != nil {
			return nil, err
		}
		o = form
	}
	if o.Type == git.TypeBlob {
		return nil, nil
	}
	body, err := w.objects.Body(o)
	if err != nil {
		return nil, err
	}
	err = prune.Links(o.ID.Hash(), o.Type, nil, body, func(link git.ID) error {
		if !w.whole[link] {
			links = append(links, link)
		}
		return nil
	})
	return links, err
}
