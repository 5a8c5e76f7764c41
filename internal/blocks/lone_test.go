package blocks

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

const loneStripeBlocks = loneStripeBytes / blockBytes

func TestServerWithoutPeersReadsEachStripeOnceInAnyOrder(t *testing.T) {
	const stripes = 4
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.isolated = true
		file := s.open(w.put(stripes*loneStripeBytes, blockBytes))
		must(0, file.read(t.Context(), 0, 1))
		for _, i := range rand.Perm(stripes * loneStripeBlocks) {
			must(0, file.read(t.Context(), i, i+1))
		}
		if s.reads.Load() != 1+stripes || s.readBytes.Load() != file.Size() {
			t.Errorf("it took %d reads of %d bytes, want %d of %d", s.reads.Load(), s.readBytes.Load(), 1+stripes, file.Size())
		}
	})
}

func TestServerWithoutPeersReadsBesideADamagedBlock(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.isolated = true
		file := s.open(w.put(loneStripeBytes, blockBytes))
		damaged := slices.Clone(file.data)
		damaged[9*blockBytes]++
		must(0, w.store.Put(t.Context(), file.stored.link.Key, bytes.NewReader(damaged), file.Size()))
		for _, i := range []int{0, 7, 12, 9, 4} {
			if err := file.read(t.Context(), i, i+1); (err != nil) != (i == 9) || (err != nil && !errors.Is(err, bucket.ErrMismatch)) {
				t.Errorf("block %d: %v", i, err)
			}
		}
	})
}

func TestServerWithoutPeersGetsRightBytesHoweverLittleIsKept(t *testing.T) {
	const blocks = 2*loneStripeBlocks + 3
	for _, diskBytes := range []int64{0, 1, 3 * blockBytes, longReadShare * 3 * blockBytes} {
		inWorld(t, 1, func(t *testing.T, w *world, _ *server) {
			s := w.start(0, t.TempDir(), diskBytes, blockBytes)
			s.isolated = true
			file := s.open(w.put(blocks*blockBytes-1, blockBytes))
			var readers sync.WaitGroup
			for range 16 {
				readers.Go(func() {
					first := rand.N(blocks)
					if err := file.read(t.Context(), first, first+1+rand.N(3)); err != nil {
						t.Error(err)
					}
				})
			}
			readers.Wait()
		})
	}
}
