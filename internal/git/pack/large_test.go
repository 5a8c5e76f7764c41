package pack

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

// copies returns the ways in which a large blob leaves a Set.
func copies(s *Set, o Object) map[string]func(io.Writer) error {
	return map[string]func(io.Writer) error{
		"its body":  func(w io.Writer) error { return s.Stream(w, o) },
		"its entry": func(w io.Writer) error { return s.WriteEntry(w, must(s.Entry(o))) },
		"a repack":  func(w io.Writer) error { return must(NewWriter(w, 1, nil)).Copy(o, s, nil) },
	}
}

func TestLargeBlobIsNeverWholeInMemoryAndDamageToItIsNoticed(t *testing.T) {
	whole := storeNoise(32 * BlockBytes)
	file, source := onDemand(whole, whole.TailBytes(0))
	s := NewSet(nil, file)
	for name, write := range copies(s, must(s.Get(must(whole.At(0)).ID))) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must(0, write(io.Discard))
		runtime.ReadMemStats(&after)
		if allocated := int64(after.TotalAlloc - before.TotalAlloc); allocated > whole.Size()/4 {
			t.Errorf("%s allocated %d bytes", name, allocated)
		}
		source.data[5*BlockBytes] ^= 1
		if err := write(io.Discard); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s, damaged: %v", name, err)
		}
		source.data[5*BlockBytes] ^= 1
	}
}

// repacked returns the first of a line of Sets of one pack each. Each is the present one for the one before.
func repacked(t *testing.T, wholes ...*File) (first *Set, sources []*memorySource) {
	if len(wholes) == 0 {
		return nil, nil
	}
	next, sources := repacked(t, wholes[1:]...)
	file, source := onDemand(wholes[0], wholes[0].IndexBytes())
	must(0, file.Open(t.Context()))
	return NewSet(nil, file).For(t.Context(), func() (*Set, error) {
		if next == nil {
			return nil, ErrGone
		}
		return next, nil
	}), append([]*memorySource{source}, sources...)
}

func TestLargeBlobIsFinishedFromALaterPack(t *testing.T) {
	const size = maxLoadedBytes + BlockBytes
	whole := storeNoise(size)
	o := must(whole.At(0))
	var moved bytes.Buffer
	w := must(NewWriter(&moved, 2, nil))
	must(0, errors.Join(w.Add(Object{ID: blobID(0), Type: git.TypeBlob}, content(0)), w.Copy(o, NewSet(nil, whole), nil), w.Close()))
	for sweeps, want := range []error{nil, nil, nil, ErrGone} {
		for name, fromWhole := range copies(NewSet(nil, whole), o) {
			var got, right bytes.Buffer
			must(0, fromWhole(&right))
			s, sources := repacked(t, whole, whole, must(Open(moved.Bytes())))
			err := copies(s, must(s.Get(o.ID)))[name](writerFunc(func(p []byte) (int, error) {
				for _, source := range sources[:sweeps] {
					source.err = ErrGone
				}
				return got.Write(p)
			}))
			// A repack's writer keeps its last bytes until it is closed.
			if n := min(got.Len(), right.Len()); !errors.Is(err, want) || !bytes.Equal(got.Bytes()[:n], right.Bytes()[:n]) || (err == nil && n < size/2) {
				t.Errorf("%s, after %d sweeps: %d bytes and %v, want %v", name, sweeps, n, err, want)
			}
		}
	}
}

// laterForms returns a pack of one large blob, and packs that have the blob in other bytes.
func laterForms(size int) (whole *File, later map[string]*File) {
	whole = storeNoise(size)
	o := must(whole.At(0))
	body := must(NewSet(nil, whole).Body(o))

	var other, stream bytes.Buffer
	z := must(zlib.NewWriterLevel(&stream, zlib.NoCompression))
	must(z.Write(body[:100]))
	must(0, z.Flush())
	must(z.Write(body[100:]))
	w := must(NewWriter(&other, 1, nil))
	must(0, errors.Join(z.Close(), w.AddCompressed(o, o.Size, stream.Bytes()), w.Close()))

	var turned, delta bytes.Buffer
	newer := append(bytes.Clone(body), "more"...)
	base, data := Object{ID: hashtest.Sum(git.TypeBlob, newer), Type: git.TypeBlob}, Delta(newer, body)
	w = must(NewWriter(&turned, 2, nil))
	must(0, errors.Join(w.Add(base, newer), Deflate(&delta, data), w.AddDelta(o, base, int64(len(data)), delta.Bytes()), w.Close()))
	return whole, map[string]*File{"the same": whole, "compressed differently": must(Open(other.Bytes())), "a delta": must(Open(turned.Bytes()))}
}

// idOfEntry returns the id of the whole blob in an entry.
func idOfEntry(raw []byte) (git.ID, error) {
	h, n, err := ParseHeader(hashtest.Hash, raw)
	if err != nil {
		return git.ID{}, err
	}
	body := make([]byte, h.Size)
	used, err := Inflate(body, raw[n:])
	if err == nil && n+used != len(raw) {
		err = errors.New("bytes follow the entry")
	}
	return hashtest.Sum(git.TypeBlob, body), err
}

func TestLargeBlobThatCannotBeHeldIsFinishedFromAnyForm(t *testing.T) {
	whole, later := laterForms(4 * BlockBytes)
	id := must(whole.At(0)).ID
	for name, last := range later {
		s, sources := repacked(t, whole, whole, last)
		sources[0].isFull = true
		var got bytes.Buffer
		err := s.WriteEntry(writerFunc(func(p []byte) (int, error) {
			for _, source := range sources[:min(2, got.Len()/BlockBytes)] {
				source.err = ErrGone
			}
			return got.Write(p)
		}), must(s.Entry(must(s.Get(id)))))
		if sent, errSent := idOfEntry(got.Bytes()); err != nil || errSent != nil || sent != id {
			t.Errorf("where the last form is %s: %v; the entry: %v", name, err, errSent)
		}
	}
}

// loseHeldBlob returns what goes wrong if a blob's pack is swept, and the disk that holds it damaged, once its entry has begun.
func loseHeldBlob(t *testing.T, size int) (wrong error) {
	whole, later := laterForms(size)
	id := must(whole.At(0)).ID
	for name, last := range later {
		s, sources := repacked(t, whole, last)
		var got bytes.Buffer
		err := s.WriteEntry(writerFunc(func(p []byte) (int, error) {
			sources[0].err = ErrGone
			return got.Write(p)
		}), must(s.Entry(must(s.Get(id)))))
		if sent, errSent := idOfEntry(got.Bytes()); err != nil || errSent != nil || sent != id {
			wrong = fmt.Errorf("where the last form is %s: %w", name, errors.Join(err, errSent))
		}
	}
	return wrong
}

func TestHeldBlobOutlastsDamageAfterASweep(t *testing.T) {
	if err := loseHeldBlob(t, maxLoadedBytes-BlockBytes); err != nil {
		t.Error(err)
	}
}

// Each blob begins when the one before has stalled in its first write. Only one that is in memory then outlasts the loss of its pack.
func TestSlowClientsShareTheRoomForHeldBlobs(t *testing.T) {
	const room = 16 << 20
	whole := storeNoise(maxLoadedBytes - BlockBytes)
	o := must(whole.At(0))
	var send func(more int) (loaded int64)
	send = func(more int) (loaded int64) {
		s, sources := repacked(t, whole)
		stall := sync.OnceFunc(func() {
			sources[0].err = ErrGone
			if more > 0 {
				loaded = send(more - 1)
			}
		})
		err := s.WriteEntry(writerFunc(func(p []byte) (int, error) { stall(); return len(p), nil }), must(s.Entry(must(s.Get(o.ID)))))
		if err == nil {
			loaded += o.Length
		}
		return loaded
	}
	for range 2 { // The room is given back.
		if loaded := send(12); loaded > room || loaded+o.Length <= room {
			t.Errorf("%d bytes were in memory at once, of blobs of %d", loaded, o.Length)
		}
	}
}

// A fullMeter has no memory to give. A server's says so only after a wait.
type fullMeter struct {
	cost.Free
	waits int
}

func (m *fullMeter) Reserve(string, int64) error {
	m.waits++
	return cost.ErrBusy
}

// sendWithNoMemory fails unless a held blob is sent whole, and returns how often it waited for memory.
func sendWithNoMemory(t *testing.T) (waits int) {
	whole, meter := storeNoise(maxLoadedBytes-BlockBytes), new(fullMeter)
	id := must(whole.At(0)).ID
	s, _ := repacked(t, whole)
	s = s.For(cost.With(t.Context(), meter), s.present)
	var got bytes.Buffer
	err := s.WriteEntry(&got, must(s.Entry(must(s.Get(id)))))
	if sent, errSent := idOfEntry(got.Bytes()); err != nil || errSent != nil || sent != id {
		t.Errorf("the blob was not sent: %v", errors.Join(err, errSent))
	}
	return meter.waits
}

func TestHeldBlobIsSentWhenMemoryIsShort(t *testing.T) {
	if !loadedRoom.TryAcquire(maxAllLoadedBytes) {
		t.Fatal("an earlier blob has not given its room back")
	}
	defer loadedRoom.Release(maxAllLoadedBytes)
	TestHeldBlobDoesNotWaitForMemory(t)
}

func TestHeldBlobDoesNotWaitForMemory(t *testing.T) {
	if sendWithNoMemory(t) > 0 {
		t.Error("it waited for memory that it can do without")
	}
}

// A Set always names the same successor, so asking the first Set again would never end.
func TestLargeBlobIsSweptTwiceBeforeItIsHeld(t *testing.T) {
	whole, later := laterForms(4 * BlockBytes)
	id := must(whole.At(0)).ID
	for name, last := range later {
		s, sources := repacked(t, whole, whole, last)
		e := must(s.Entry(must(s.Get(id))))
		sources[0].err = ErrGone
		sources[1].hasOnlyFirstBlock = true
		var got bytes.Buffer
		err := s.WriteEntry(&got, e)
		if sent, errSent := idOfEntry(got.Bytes()); err != nil || errSent != nil || sent != id {
			t.Errorf("where the last form is %s: %v; the entry: %v", name, err, errSent)
		}
	}
}

func TestObjectOfASweptPackIsFoundAgainWholeOrIsCollected(t *testing.T) {
	s, sources := repacked(t, store(t, form{n: 0}, form{1, 0, 1}, form{2, 1, 2}), store(t, form{n: 1}), store(t, form{n: 1}, form{0, 1, 1}))
	sources[0].err, sources[1].err = ErrGone, ErrGone
	checkRead(t, s, 1)
	if _, _, err := s.Read(blobID(2)); !errors.Is(err, ErrCollected) {
		t.Errorf("what was collected: %v", err)
	}

	// The repack has turned the delta round.
	s, sources = repacked(t, store(t, form{n: 0}, form{1, 0, 1}), store(t, form{n: 1}, form{0, 1, 1}))
	sources[0].err = ErrGone
	var out bytes.Buffer
	w := must(NewWriter(&out, 2, nil))
	for n := range 2 {
		o := must(s.Get(blobID(n)))
		if must(s.Entry(o)).IsDelta() {
			t.Errorf("blob %d is a delta", n)
		}
		must(0, w.Keep(o, s))
	}
	must(0, w.Close())
	checkRead(t, NewSet(nil, must(Open(out.Bytes()))), 1)
}
