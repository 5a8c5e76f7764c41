package upload_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
)

// A remotePack has only its filter and its hash table here, unless waits is nil.
type remotePack struct {
	pack.Source
	whole *pack.File
	name  string
	waits *atomic.Int64
}

func (p remotePack) Name() string { return p.name }

func (p remotePack) Has(offset int64) bool {
	start, _ := p.whole.Buckets()
	return p.waits == nil || offset >= start
}

func (p remotePack) View(ctx context.Context, start, end int64) ([]byte, error) {
	if !p.Has(start) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		p.waits.Add(1)
	}
	return p.whole.Bytes()[start:end], nil
}

func (p remotePack) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	data, err := p.View(ctx, offset, offset+int64(len(dst)))
	copy(dst, data)
	return err
}

func (remotePack) Found()                      {}
func (remotePack) Repair(context.Context) bool { return false }

// remote returns a Set with a new cache. Its first pack is a remotePack, and the later ones have just been pushed.
func remote(t *testing.T, files []*pack.File, waits *atomic.Int64) *pack.Set {
	whole := files[0]
	_, end := whole.Buckets()
	first := pack.OnDemand(whole.Size(), whole.Bytes()[end:], remotePack{whole: whole, name: "merged", waits: waits})
	set := pack.NewSet(pack.NewCache(8<<20), slices.Concat([]*pack.File{first}, files[1:])...)
	return set.For(t.Context(), nil).WithShortcut(noEntries)
}

func noEntries(git.ID) []byte { return nil }

// A testKeeper lends from some packs, as a server does.
type testKeeper struct {
	// later, unless nil, is what it has after the first call.
	objects, later *pack.Set
	// extra is lent as if it had been asked for, and damage may change each loan.
	extra  []pack.Want
	damage func([]pack.Lent)

	calls, rejections atomic.Int64
	// waits counts the borrower's own reads.
	waits atomic.Int64
}

func (k *testKeeper) Borrow(ctx context.Context, wants []pack.Want, task []byte) (answer pack.Answer) {
	k.calls.Add(1)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	loan := pack.NewLoan(slices.Concat(wants, k.extra), stop)
	if k.objects.Prepare(loan) == nil && task != nil {
		answer.IsBehind = errors.Is(upload.Rehearse(ctx, k.objects.Noting(loan), task), upload.ErrBehind)
	}
	lent := k.objects.Lend(loan)
	for i := range lent {
		lent[i].Body, lent[i].Entry = bytes.Clone(lent[i].Body), bytes.Clone(lent[i].Entry)
	}
	if k.damage != nil {
		k.damage(lent)
	}
	if k.later != nil {
		k.objects = k.later
	}
	answer.Lent = lent
	return answer
}

func (k *testKeeper) Reject() { k.rejections.Add(1) }

func (k *testKeeper) borrower(t *testing.T, files []*pack.File) *pack.Set {
	return remote(t, files, &k.waits).Borrowing(pack.NewBorrower(k, noEntries))
}

// A crowd has a history in one merged pack, and then a push of one commit.
type crowd struct {
	*host
	files []*pack.File
}

func newCrowd(t *testing.T) crowd {
	origin := gittest.New(t)
	origin.Grow(1, 200, 120)
	origin.Git("reset", "--hard", "main")
	origin.Commit(map[string]string{"src/d1/e1/file1.go": origin.Git("show", "main:src/d1/e1/file1.go") + "\n// edited\n", "src/d2/e2/file2.go": "new\n"})
	h := newHost(t, origin)
	h.store("main~60")
	h.store("main~1")
	h.replace(nil, gittest.Merge(t, h.snapshot().objects, 0, 2, origin.ID("main~1")))
	h.store("main")
	return crowd{h, h.snapshot().objects.Files()}
}

func (c crowd) keeper(t *testing.T, files int) *testKeeper {
	return &testKeeper{objects: remote(t, c.files[:files], nil)}
}

// fetchOf is the first round of a fetch by a client that is so many commits behind.
func (c crowd) fetchOf(rev string, behind int, more ...string) []byte {
	lines := append([]string{"thin-pack", "ofs-delta", "want " + c.origin.Git("rev-parse", rev)}, more...)
	for id := range strings.FieldsSeq(c.origin.Git("rev-list", "-16", fmt.Sprint(rev, "~", behind))) {
		lines = append(lines, "have "+id)
	}
	return v2Request("fetch", lines...)
}

// sent returns the ids in the pack of an answer, which must apply to what the repository has.
func (c crowd) sent(t *testing.T, objects *pack.Set, request []byte) (ids []string) {
	t.Helper()
	c.server = upload.NewServer(t.TempDir(), 1<<20) // It remembers no delta.
	defer c.server.Close()
	out, err := c.try(t.Context(), &snapshot{objects: objects}, 2, request)
	data := parseAnswer(t, out).bands[1]
	if err != nil || len(data) == 0 {
		t.Fatalf("%.200q, %v", out, err)
	}
	name := strings.Fields(string(c.origin.Pipe(data, "index-pack", "--stdin", "--fix-thin", "--strict")))[1]
	for line := range strings.Lines(c.origin.Git("verify-pack", "-v", ".git/objects/pack/pack-"+name+".idx")) {
		var id, kind string
		var size, length, offset int
		if n, _ := fmt.Sscan(line, &id, &kind, &size, &length, &offset); n == 5 && offset < len(data)-hashtest.Hash.Size() {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// push returns the stored pack of the last commit.
func (c crowd) push(t *testing.T, live *pack.Set, sent []byte) ([]byte, error) {
	result, err := ingest.Receive(t.Context(), bytes.NewReader(sent), ingest.Options{Hash: hashtest.Hash, Live: live})
	if err != nil {
		return nil, err
	}
	defer result.Close()
	return bytes.Clone(result.Bytes()), nil
}

func TestSmallFetchBorrowsOnceAndWaitsForNoBlock(t *testing.T) {
	c := newCrowd(t)
	for name, request := range map[string][]byte{
		"just pushed":           c.fetchOf("main", 1),
		"a branch":              c.fetchOf("main", 12),
		"an old commit":         c.fetchOf("main~30", 3),
		"with no blobs":         c.fetchOf("main", 12, "filter blob:none"),
		"a shallow client's ci": c.fetchOf("main~5", 1, "deepen 1", "done"),
	} {
		k, alone := c.keeper(t, 2), new(atomic.Int64)
		got, want := c.sent(t, k.borrower(t, c.files), request), c.sent(t, remote(t, c.files, alone), request)
		if !slices.Equal(got, want) || k.calls.Load() != 1 || k.waits.Load() > 0 || alone.Load() < 10 {
			t.Errorf("%s: sent %d of %d objects after %d calls and %d reads, and alone %d", name, len(got), len(want), k.calls.Load(), k.waits.Load(), alone.Load())
		}
	}
}

func TestKeeperThatIsBehindLendsWhatThePushReplaced(t *testing.T) {
	c := newCrowd(t)
	request := c.fetchOf("main", 1)
	want := c.sent(t, remote(t, c.files, nil), request)
	// Three of the folders were pushed whole, so only a comparison shows what they replaced.
	for most, later := range map[int64]*pack.Set{4: nil, 2: remote(t, c.files, nil)} {
		k := c.keeper(t, 1)
		k.later = later
		if got := c.sent(t, k.borrower(t, c.files), request); !slices.Equal(got, want) || k.calls.Load() > most || k.waits.Load() > 0 {
			t.Errorf("sent %d of %d objects after %d calls and %d reads; want %d calls", len(got), len(want), k.calls.Load(), k.waits.Load(), most)
		}
	}
}

func TestSmallPushBorrowsTwiceAtMostAndWaitsForNoBlock(t *testing.T) {
	c := newCrowd(t)
	k := c.keeper(t, 1)
	stored, err := c.push(t, k.borrower(t, c.files[:1]), c.origin.Pack("main", "^main~1"))
	if err != nil || !bytes.Equal(stored, c.files[1].Bytes()) || k.calls.Load() > 2 || k.waits.Load() > 0 {
		t.Errorf("stored %d bytes of %d after %d calls and %d reads: %v", len(stored), c.files[1].Size(), k.calls.Load(), k.waits.Load(), err)
	}
}

// entryCounter counts the entries that are read.
type entryCounter struct {
	remotePack
	entries *atomic.Int64
}

func (p entryCounter) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	if ctx.Err() == nil {
		p.entries.Add(1)
	}
	return p.remotePack.ReadAt(ctx, dst, offset)
}

func TestFetchReadsNoHaveThatItDoesNotNeed(t *testing.T) {
	c := newCrowd(t)
	entriesFor := func(request []byte) int64 {
		whole, entries := c.files[0], new(atomic.Int64)
		_, end := whole.Buckets()
		merged := pack.OnDemand(whole.Size(), whole.Bytes()[end:], entryCounter{remotePack{whole: whole, waits: new(atomic.Int64)}, entries})
		c.sent(t, pack.NewSet(pack.NewCache(8<<20), merged, c.files[1]).For(t.Context(), nil), request)
		return entries.Load()
	}
	one := entriesFor(v2Request("fetch", "thin-pack", "ofs-delta", "want "+c.origin.Git("rev-parse", "main"), "have "+c.origin.Git("rev-parse", "main~1")))
	if sixteen := entriesFor(c.fetchOf("main", 1)); sixteen > one {
		t.Errorf("it read %d entries with 16 haves, and %d with one", sixteen, one)
	}
}

// damages has, for each field of a loan, ways to get it wrong.
func damages() map[string]func([]pack.Lent) {
	all := map[string]func([]pack.Lent){}
	fields := slices.Collect(reflect.TypeFor[pack.Lent]().Fields())
	for _, outer := range fields {
		if outer.Type == reflect.TypeFor[pack.LentRow]() {
			for inner := range outer.Type.Fields() {
				inner.Name, inner.Index = outer.Name+inner.Name, slices.Concat(outer.Index, inner.Index)
				fields = append(fields, inner)
			}
		}
	}
	for _, field := range fields {
		of := func(l *pack.Lent) reflect.Value { return reflect.ValueOf(l).Elem().FieldByIndex(field.Index) }
		each := func(change func(reflect.Value)) func([]pack.Lent) {
			return func(loan []pack.Lent) {
				for i := range loan {
					change(of(&loan[i]))
				}
			}
		}
		all[field.Name+" is lost"] = each(reflect.Value.SetZero)
		all[field.Name+" is another's"] = func(loan []pack.Lent) {
			before := slices.Clone(loan)
			for i := range loan {
				of(&loan[i]).Set(of(&before[(i+1)%len(loan)]))
			}
		}
		if field.Type == reflect.TypeFor[[]byte]() {
			all[field.Name+" is cut"] = each(func(v reflect.Value) { v.SetLen(v.Len() / 2) })
			all[field.Name+" has a wrong bit"] = each(func(v reflect.Value) {
				if v.Len() > 0 {
					v.Bytes()[v.Len()*3/4] ^= 1
				}
			})
		}
	}
	return all
}

func TestDamagedKeeperChangesNoAnswer(t *testing.T) {
	c := newCrowd(t)
	request, pushed := c.fetchOf("main", 12), c.origin.Pack("main", "^main~1")
	want := c.sent(t, remote(t, c.files, nil), request)
	for name, damage := range damages() {
		k := c.keeper(t, 2)
		k.damage = damage
		if got := c.sent(t, k.borrower(t, c.files), request); !slices.Equal(got, want) {
			t.Errorf("%s: the fetch has %d objects of %d", name, len(got), len(want))
		}
		if stored, err := c.push(t, k.borrower(t, c.files[:1]), pushed); err != nil || !bytes.Equal(stored, c.files[1].Bytes()) {
			t.Errorf("%s: the push is stored differently: %v", name, err)
		}
		if k.calls.Load() > 48 || (strings.HasSuffix(name, "wrong bit") && k.rejections.Load() == 0) {
			t.Errorf("%s: %d calls, and %d rejections", name, k.calls.Load(), k.rejections.Load())
		}
	}
}

// The keeper may not yet know of a purge, or may be ahead.
func TestLoanMakesNoObjectExist(t *testing.T) {
	c := newCrowd(t)
	c.origin.Commit(map[string]string{"src/d1/e1/file1.go": c.origin.Git("show", "main:src/d1/e1/file1.go") + "\n// again\n"})
	// The keeper has the last push too, in a pack of the same name.
	k := &testKeeper{objects: remote(t, gittest.Merge(t, pack.NewSet(nil, c.files...), 0, 2, c.origin.ID("main~1")).Files(), nil)}
	for o := range c.files[1].All() {
		k.extra = append(k.extra, pack.Want{ID: o.ID, Parts: pack.PartEntry | pack.PartBody})
	}
	objects := k.borrower(t, c.files[:1])
	if _, _, err := objects.Read(c.origin.ID("main~2^{tree}")); err != nil || k.calls.Load() == 0 {
		t.Fatalf("%v, after %d calls", err, k.calls.Load())
	}
	for _, w := range k.extra {
		_, found, _ := objects.Find(w.ID)
		if _, err := objects.ReadNamed(w.ID); found || err == nil {
			t.Errorf("%v: found %v, and read with %v", w.ID, found, err)
		}
	}
	if out, _ := c.try(t.Context(), &snapshot{objects: objects}, 2, c.fetchOf("main~1", 1)); !bytes.Contains(out, []byte("not our ref")) {
		t.Errorf("the fetch got %.100q", out)
	}
	if _, err := c.push(t, objects, c.origin.Pack("main", "^main~1")); err == nil || !strings.Contains(err.Error(), "neither") {
		t.Errorf("a push on top of it got %v", err)
	}
}

func TestCloneBorrowsALevelOfFoldersAtATime(t *testing.T) {
	c := newCrowd(t)
	k, request := c.keeper(t, 2), v2Request("fetch", "want "+c.origin.Git("rev-parse", "main~3"), "deepen 1", "filter blob:none", "done")
	got, want := c.sent(t, k.borrower(t, c.files), request), c.sent(t, remote(t, c.files, nil), request)
	if !slices.Equal(got, want) || len(got) < 80 || k.calls.Load() > 8 || k.waits.Load() > 0 {
		t.Errorf("sent %d of %d objects after %d calls and %d reads", len(got), len(want), k.calls.Load(), k.waits.Load())
	}
}
