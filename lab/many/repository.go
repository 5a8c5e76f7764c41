package many

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/wire"
)

const (
	filesEach    = 8
	linesPerFile = 40
)

var (
	errWrong   = errors.New("wrong answer")
	errUnknown = errors.New("the push's outcome is unknown")
)

// A version is a commit on the default branch. It has only the seeds of its files, so a million fit in memory.
type version struct {
	seeds             [filesEach]uint64
	files             [filesEach]wire.ID
	tree, parent, tip wire.ID
	// objects counts all that a clone has.
	objects int
}

// next returns a child of v that changes one file, or all of them if v is zero, and its new objects.
func (v version) next() (child version, added []wire.ID) {
	child = v
	changed := rand.IntN(filesEach)
	for i := range filesEach {
		if i == changed || v.objects == 0 {
			child.seeds[i] = rand.Uint64()
			child.files[i] = wire.Hash(wire.Blob, child.fileBody(i))
			added = append(added, child.files[i])
		}
	}
	child.parent = v.tip
	child.tree = wire.Hash(wire.Tree, child.treeBody())
	child.tip = wire.Hash(wire.Commit, child.commitBody())
	added = append(added, child.tree, child.tip)
	child.objects += len(added)
	return child, added
}

func (v version) fileBody(i int) (body []byte) {
	random := rand.NewPCG(v.seeds[i], 0)
	for range linesPerFile {
		body = fmt.Appendf(body, "value_%d = %x\n", i, random.Uint64())
	}
	return body
}

func (v version) treeBody() (body []byte) {
	for i, id := range v.files {
		body = append(fmt.Appendf(body, "%s f%d.py\x00", wire.FileMode, i), id[:]...)
	}
	return body
}

func (v version) commitBody() []byte {
	const who = "agent <agent@example.com> 1800000000 +0000"
	body := fmt.Appendf(nil, "tree %s\n", v.tree)
	if v.parent != (wire.ID{}) {
		body = fmt.Appendf(body, "parent %s\n", v.parent)
	}
	return fmt.Appendf(body, "author %s\ncommitter %s\n\nstep\n", who, who)
}

// object is a [wire.Held] for the commit and its tree.
func (v version) object(id wire.ID) (wire.Type, []byte, bool) {
	switch i := slices.Index(v.files[:], id); {
	case v.objects == 0:
	case i >= 0:
		return wire.Blob, v.fileBody(i), true
	case id == v.tree:
		return wire.Tree, v.treeBody(), true
	case id == v.tip:
		return wire.Commit, v.commitBody(), true
	}
	return 0, nil, false
}

func (v version) pack(ids []wire.ID) []byte {
	var pack bytes.Buffer
	w := wire.NewPackWriter(&pack, len(ids))
	for _, id := range ids {
		t, body, _ := v.object(id)
		w.Whole(t, body)
	}
	_ = w.Close() // Writing to memory cannot fail.
	return pack.Bytes()
}

// A repository has one agent, so its tip is always known.
type repository struct {
	name string
	// taken guards version. It stays set once a push's outcome is unknown.
	taken atomic.Bool
	version
}

// push adds a commit, and returns its new objects.
func (r *repository) push(ctx context.Context, remote client.Remote) ([]wire.ID, error) {
	next, added := r.next()
	update := client.Update{Ref: gen.Main, New: next.tip}
	s := remote.Open(ctx)
	defer s.Close()
	if err := s.ListForPush(client.Find(gen.Main, &update.Old)); err != nil {
		return nil, err
	}
	if update.Old != r.tip {
		return nil, fmt.Errorf("%w: %s lists %s for a push, not %s", errWrong, r.name, update.Old, r.tip)
	}
	err := s.Push([]client.Update{update}, next.pack(added))
	refused, isRefusal := errors.AsType[*client.RefusedError](err)
	_, isStatus := errors.AsType[*client.StatusError](err)
	switch {
	case err == nil:
		r.version = next
	case isStatus, isRefusal && refused.Reported:
	default:
		err = fmt.Errorf("%w: %w", errUnknown, err)
	}
	return added, err
}

// fetch checks that a client which has one version is sent the added objects. With the zero version it clones.
func (r *repository) fetch(ctx context.Context, remote client.Remote, has version, added []wire.ID) error {
	want, prefixes := client.Want{ID: r.tip}, client.ClonePrefixes("", true)
	if has.objects > 0 {
		want.Haves = []wire.ID{has.tip}
		prefixes = client.FetchPrefixes(gen.Main, true)
	}
	s := remote.Open(ctx)
	defer s.Close()
	if err := s.Handshake(); err != nil {
		return err
	}
	var listed wire.ID
	if err := s.ListRefs(prefixes, client.Find(gen.Main, &listed)); err != nil {
		return err
	}
	if listed != r.tip {
		return fmt.Errorf("%w: %s lists %s for a fetch, not %s", errWrong, r.name, listed, r.tip)
	}
	pack, err := s.Fetch(nil, want)
	if err != nil {
		return err
	}
	ids, err := wire.IndexPack(pack, has.object, nil)
	lacks := func(id wire.ID) bool { return !slices.Contains(ids, id) }
	switch {
	case err != nil:
		return fmt.Errorf("%w: %s: %w", errWrong, r.name, err)
	case slices.ContainsFunc(added, lacks):
		return fmt.Errorf("%w: %s sent a pack that lacks an object", errWrong, r.name)
	case len(ids) != r.objects-has.objects:
		return fmt.Errorf("%w: %s sent %d objects, not %d", errWrong, r.name, len(ids), r.objects-has.objects)
	}
	return nil
}

func (r *repository) clone(ctx context.Context, remote client.Remote) error {
	return r.fetch(ctx, remote, version{}, append([]wire.ID{r.tip, r.tree}, r.files[:]...))
}
