package smarthttp

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/memo"
	"kedge.dev/kedge/internal/server/flow"
)

// serveParts answers each request with write, and returns how to make one.
func serveParts(t *testing.T, write func(io.Writer, upload.PartWriter) error) (get func() ([]byte, error)) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		x := &exchange{ctx: r.Context(), r: r, w: newAnswer(w, Route{service: uploadPack})}
		if out := x.uploadWriter(); write(out, out.(upload.PartWriter)) != nil {
			panic(http.ErrAbortHandler)
		}
	}))
	control := flow.New(flow.Config{MemoryBytes: 1 << 30})
	control.Guard(server.Config, func(*http.Request) ([]string, flow.Stage) { return nil, flow.Continues })
	server.Listener = control.Listener(server.Listener)
	server.Start()
	t.Cleanup(server.Close)
	return func() ([]byte, error) {
		response, err := server.Client().Get(server.URL)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}
}

// remembered returns more than a socket holds, so that sending it has to wait.
func remembered(t *testing.T) ([]byte, memo.Value) {
	data, disk := make([]byte, 12<<20), memo.NewDisk(t.TempDir(), 1<<30)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	disk.Put(memo.Key{}, data)
	value, ok := disk.Get(memo.Key{})
	if !ok {
		t.Fatal("nothing was remembered")
	}
	return data, value
}

func TestPartsKeepTheirPlaceAmongWrites(t *testing.T) {
	data, value := remembered(t)
	head, tail := value.Cut(1000)
	get := serveParts(t, func(w io.Writer, p upload.PartWriter) error {
		for range 2 {
			if err := p.WriteParts([]upload.Part{{Value: tail}, {Bytes: []byte("a"), Value: head}, {}}); err != nil {
				return err
			}
			_, _ = w.Write([]byte("b"))
		}
		return nil
	})
	want := bytes.Repeat(bytes.Join([][]byte{data[1000:], []byte("a"), data[:1000], []byte("b")}, nil), 2)
	for range 2 { // The second answer shares the connection.
		if got, err := get(); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes, want %d; error %v", len(got), len(want), err)
		}
	}
}

func TestAFileCutShortBreaksTheAnswer(t *testing.T) {
	_, value := remembered(t)
	if file, _ := value.Place(); file.Truncate(1<<20) != nil {
		t.Fatal("cannot cut the file")
	}
	get := serveParts(t, func(_ io.Writer, p upload.PartWriter) error { return p.WriteParts([]upload.Part{{Value: value}}) })
	if got, err := get(); err == nil {
		t.Errorf("%d bytes passed for the whole answer", len(got))
	}
}
