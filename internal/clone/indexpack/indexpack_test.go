package indexpack

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

// A checker counts the blobs that it is told of, and fails if one has the wrong content.
type checker struct{ blobs atomic.Int64 }

func (*checker) TreesArrived(context.Context, *Pack) error { return nil }

func (c *checker) BlobArrived(id git.ID, content Content) error {
	c.blobs.Add(1)
	var body bytes.Buffer
	if err := content(&body); err != nil || hashtest.Sum(git.TypeBlob, body.Bytes()) != id {
		panic(fmt.Sprintf("blob %s was announced with other content, and the error %v", id, err))
	}
	return nil
}

func receive(t testing.TB, r io.Reader, o Options) (*Pack, error) {
	if o.Listener = new(checker); o.Progress == nil {
		o.Progress = func(int, int, int64) {}
	}
	o.Hash = hashtest.Hash
	p, err := New(t.TempDir(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p, p.Receive(t.Context(), r)
}

// checkIndex compares what has been installed with what git index-pack makes of the same data.
func checkIndex(t *testing.T, p *Pack, data []byte) {
	t.Helper()
	if err := p.Install(t.Context()); err != nil {
		t.Fatal(err)
	}
	stock := gittest.New(t)
	stock.Pipe(data, "index-pack", "--stdin")
	for _, suffix := range []string{"pack", "idx"} {
		name := fmt.Sprintf("pack-%x.%s", data[len(data)-hashtest.Hash.Size():], suffix)
		want, _ := os.ReadFile(filepath.Join(stock.Dir, ".git/objects/pack", name))
		if got, err := os.ReadFile(filepath.Join(filepath.Dir(p.spool.file.Name()), name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s differs from Git's, with the error %v", name, err)
		}
	}
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestTheIndexIsGits(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(1, 600, 200)
	for _, form := range []string{"--delta-base-offset", "--no-delta-base-offset"} {
		data := origin.Pipe(nil, "pack-objects", "-q", "--all", "--stdout", form)
		if len(data) < 2*stripeBytes {
			t.Fatalf("a pack of %d bytes needs no guesses", len(data))
		}
		p, err := receive(t, bytes.NewReader(data), Options{Wants: []git.ID{origin.ID("main")}})
		if err != nil {
			t.Fatal(err)
		}
		checkIndex(t, p, data)
	}
}

// Deflate stores such a blob as it is, so each stripe within it finds entries that are not this pack's.
func TestAPackWithinABlobMisleadsNoStripe(t *testing.T) {
	t.Parallel()
	var inner, outer gittest.Builder
	for i := range 150 {
		inner.Add(git.TypeBlob, noise(byte(i), 3000))
	}
	outer.Add(git.TypeBlob, inner.Pack())
	outer.Add(git.TypeBlob, []byte("after"))
	s := scanner{data: outer.Pack()}
	if _, misled := s.guess(stripeBytes, 2*stripeBytes); !misled {
		t.Fatal("the inner pack is not visible")
	}
	p, err := receive(t, bytes.NewReader(s.data), Options{})
	if err != nil {
		t.Fatal(err)
	}
	checkIndex(t, p, s.data)
}

// A slowLink gives the next part of a pack only after another round.
type slowLink struct {
	parts  [][]byte
	rounds chan struct{}
}

func (l *slowLink) Read(dst []byte) (int, error) {
	if len(l.parts[0]) == 0 {
		if l.parts = l.parts[1:]; len(l.parts) == 0 {
			return 0, io.EOF
		}
		<-l.rounds
	}
	n := copy(dst, l.parts[0])
	l.parts[0] = l.parts[0][n:]
	return n, nil
}

// Deltas come before and after their bases, in other rounds, and each round ends within an entry.
func TestDeltasAreResolvedAcrossRounds(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	bodies, bases := [][]byte{noise(0, 20_000)}, []int{0}
	for i := 1; i < 400; i++ {
		bases = append(bases, max(0, i-1-random.IntN(8)))
		bodies = append(bodies, slices.Concat(bodies[bases[i]][:10_000], noise(byte(i), 10_000), fmt.Append(nil, i)))
	}
	var b gittest.Builder
	for _, i := range slices.Concat([]int{0}, random.Perm(len(bodies))) {
		switch base := bodies[bases[i]]; {
		case i == 0 && len(b.Pack()) > 100:
		case i%10 == 0:
			b.Add(git.TypeBlob, bodies[i])
		default:
			b.Entry(pack.Header{Kind: pack.KindRefDelta, BaseID: hashtest.Sum(git.TypeBlob, base)}, pack.Delta(base, bodies[i]))
		}
	}
	data := b.Pack()
	link := &slowLink{parts: slices.Collect(slices.Chunk(data, minRoundBytes+100_000)), rounds: make(chan struct{}, 100)}
	p, err := receive(t, link, Options{Progress: func(int, int, int64) { link.rounds <- struct{}{} }})
	if err != nil {
		t.Fatal(err)
	}
	if blobs := p.options.Listener.(*checker).blobs.Load(); blobs != int64(len(bodies)) {
		t.Errorf("told of %d blobs, want %d", blobs, len(bodies))
	}
	checkIndex(t, p, data)
}

// None of these is kept by the scan, and together they are more than a core holds.
func TestLargeObjectsAreBuiltAgain(t *testing.T) {
	t.Parallel()
	var b gittest.Builder
	base := make([]byte, maxKeptBytes+1)
	id := b.Add(git.TypeBlob, base)
	var last git.ID
	for _, marks := range [][2]byte{{0, 1}, {1, 2}, {1, 3}, {2, 4}, {3, 5}} {
		result := slices.Clone(base)
		base[0], result[0] = marks[0], marks[1]
		last = hashtest.Sum(git.TypeBlob, result)
		b.Entry(pack.Header{Kind: pack.KindRefDelta, BaseID: hashtest.Sum(git.TypeBlob, base)}, pack.Delta(base, result))
	}
	if _, err := receive(t, bytes.NewReader(b.Pack()), Options{Wants: []git.ID{id, last}}); err != nil {
		t.Fatal(err)
	}
}

func file(name string, id git.ID) git.TreeEntry {
	return git.TreeEntry{Mode: git.ModeFile, Name: []byte(name), ID: id}
}

func TestAPackThatIsNotConnectedIsRefused(t *testing.T) {
	t.Parallel()
	absent := hashtest.ID(7)
	for name, c := range map[string]struct {
		add  func(b *gittest.Builder, o *Options)
		want string
	}{
		"want":   {func(_ *gittest.Builder, o *Options) { o.Wants = []git.ID{absent} }, "did not send object 07"},
		"blob":   {func(b *gittest.Builder, _ *Options) { b.Tree(file("a", absent)) }, "did not send object 07"},
		"tree":   {func(b *gittest.Builder, _ *Options) { b.Commit(absent) }, "did not send object 07"},
		"parent": {func(b *gittest.Builder, _ *Options) { b.Commit(b.Tree(), absent) }, "did not send object 07"},
		"cut":    {func(b *gittest.Builder, o *Options) { o.Shallow = map[git.ID]bool{b.Commit(b.Tree(), absent): true} }, "<nil>"},
		"type":   {func(b *gittest.Builder, _ *Options) { b.Tree(file("a", b.Tree())) }, "cannot be both"},
		"twice":  {func(b *gittest.Builder, _ *Options) { b.Tree(); b.Tree() }, "twice"},
		"tagged": {func(b *gittest.Builder, _ *Options) {
			b.Add(git.TypeTag, []byte("object "+absent.String()+"\ntype blob\ntag v\n\n"))
		}, "did not send object 07"},
		"base": {func(b *gittest.Builder, _ *Options) {
			b.Entry(pack.Header{Kind: pack.KindRefDelta, BaseID: absent}, pack.Delta([]byte("a"), []byte("b")))
		}, "did not send object 07"},
		"own base": {func(b *gittest.Builder, _ *Options) {
			b.Entry(pack.Header{Kind: pack.KindOffsetDelta}, pack.Delta([]byte("a"), []byte("b")))
		}, "not an earlier entry"},
		"in a delta": {func(b *gittest.Builder, _ *Options) {
			blob := b.Add(git.TypeBlob, nil)
			var entries []git.TreeEntry
			var base []byte
			for i := range 40 {
				entries = append(entries, file(fmt.Sprint(100+i), blob))
				base = entries[i].Append(hashtest.Hash, base)
			}
			changed := slices.Concat(base[:len(base)/2-hashtest.Hash.Size()], absent.Bytes(), base[len(base)/2:])
			b.Entry(pack.Header{Kind: pack.KindRefDelta, BaseID: b.Tree(entries...)}, pack.Delta(base, changed))
		}, "did not send object 07"},
		"huge result": {func(b *gittest.Builder, _ *Options) {
			b.Entry(pack.Header{Kind: pack.KindRefDelta, BaseID: b.Add(git.TypeBlob, nil)}, []byte("\x00\xff\xff\xff\xff\xff\x7f\x01a"))
		}, "too large"},
	} {
		var b gittest.Builder
		var o Options
		c.add(&b, &o)
		if _, err := receive(t, bytes.NewReader(b.Pack()), o); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got the error %v, want %q", name, err, c.want)
		}
	}
}

func smallPack() []byte {
	var b gittest.Builder
	text := []byte(strings.Repeat("some text\n", 4))
	b.Commit(b.Tree(file("a", b.Add(git.TypeBlob, text))))
	b.Entry(pack.Header{Kind: pack.KindRefDelta, BaseID: hashtest.Sum(git.TypeBlob, text)}, pack.Delta(text, append(text, '!')))
	return b.Pack()
}

func TestEveryCutAndChangedByteIsRefused(t *testing.T) {
	t.Parallel()
	data := smallPack()
	for at := range data {
		changed := slices.Clone(data)
		changed[at] ^= 1 << (at % 8)
		for _, damaged := range [][]byte{data[:at], changed, append(slices.Clone(data), data[at])} {
			if _, err := receive(t, bytes.NewReader(damaged), Options{}); err == nil {
				t.Fatalf("damage at byte %d was not noticed", at)
			}
		}
	}
}

// FuzzReceive gives each input a right checksum. Git must index whatever passes in the same way.
func FuzzReceive(f *testing.F) {
	data := smallPack()
	f.Add(data[:len(data)-hashtest.Hash.Size()])
	f.Fuzz(func(t *testing.T, data []byte) {
		data = hashtest.WithTrailer(data)
		if p, err := receive(t, bytes.NewReader(data), Options{}); err == nil {
			checkIndex(t, p, data)
		}
	})
}
