package ingest_test

import (
	"bytes"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
)

// An object is an entry of a handmade pack: whole, unless it has a base.
type object struct {
	typ  git.Type
	body string
	base *object
}

func (o object) id() git.ID { return hashtest.Sum(o.typ, []byte(o.body)) }

func (o object) on(base object) object {
	o.base = &base
	return o
}

func (o object) as(mode, name string) string {
	id := o.id()
	return mode + " " + name + "\x00" + string(id.Bytes())
}

func blob(body string) object { return object{typ: git.TypeBlob, body: body} }
func tree(body string) object { return object{typ: git.TypeTree, body: body} }

func commit(root object, parents ...object) object {
	body := fmt.Sprintf("tree %v\n", root.id())
	for _, parent := range parents {
		body += fmt.Sprintf("parent %v\n", parent.id())
	}
	return object{typ: git.TypeCommit, body: body + "author A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\nchange\n"}
}

func rawEntry(h pack.Header, data []byte) []byte {
	out := bytes.NewBuffer(h.Append(nil))
	_ = pack.Deflate(out, data)
	return out.Bytes()
}

func (o object) entry() []byte {
	if o.base == nil {
		return rawEntry(pack.Header{Kind: pack.Kind(o.typ), Size: int64(len(o.body))}, []byte(o.body))
	}
	return deltaEntry(*o.base, pack.Delta([]byte(o.base.body), []byte(o.body)))
}

func deltaEntry(base object, delta []byte) []byte {
	return rawEntry(pack.Header{Kind: pack.KindRefDelta, Size: int64(len(delta)), BaseID: base.id()}, delta)
}

func seal(count int, entries ...[]byte) []byte {
	data := append(pack.AppendPackHeader(nil, count), bytes.Join(entries, nil)...)
	return hashtest.WithTrailer(data)
}

func craft(objects ...object) []byte {
	var entries [][]byte
	for _, o := range objects {
		entries = append(entries, o.entry())
	}
	return seal(len(objects), entries...)
}

func setOf(t testing.TB, objects ...object) *pack.Set {
	t.Helper()
	return gittest.Push(t, pack.NewSet(nil), craft(objects...))
}

func receive(t testing.TB, data []byte, o ingest.Options) *ingest.Result {
	t.Helper()
	result, err := ingest.Receive(t.Context(), bytes.NewReader(data), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(result.Close)
	return result
}

// checkHolds fails unless file, on top of live, has exactly the given objects.
func checkHolds(t *testing.T, live *pack.Set, file *pack.File, objects ...object) {
	t.Helper()
	if file == nil || file.Len() != len(objects) {
		t.Fatalf("the stored pack does not have %d objects", len(objects))
	}
	for _, want := range objects {
		o, ok, _ := file.Find(want.id())
		if !ok {
			t.Fatalf("%v %.40q is not stored", want.typ, want.body)
		}
		var body bytes.Buffer
		if err := live.With(file).Stream(&body, o); err != nil || body.String() != want.body || o.Type != want.typ {
			t.Fatalf("%v %.40q reads as %.40q, %v", want.typ, want.body, body.Bytes(), err)
		}
	}
}
