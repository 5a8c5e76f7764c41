package confirm

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

func (w *world) giveShares(directReads int) {
	for _, s := range w.servers {
		s.service.config.DirectReads = directReads
	}
}

func (w *world) allReads() (reads int64) {
	for _, s := range w.servers {
		reads += s.reads.Load()
	}
	return reads
}

func TestRefreshesOfALargeFleetShareReadsAndDelayNoRequest(t *testing.T) {
	inWorld(t, 400, func(w *world) {
		w.giveShares(DefaultDirectReads)
		w.swap()
		for _, s := range w.servers {
			s.Refresh()
			time.Sleep(time.Second / 400)
		}
		time.Sleep(patientGap)
		for _, s := range w.servers {
			if s.SinceConfirmed() > time.Second+patientGap {
				t.Fatalf("%s has confirmed nothing", s.member.Name)
			}
		}
		if reads := w.allReads(); reads > int64(time.Second/patientGap)+2 {
			t.Errorf("%d reads in a second, want one in each %v", reads, patientGap)
		}
		s := w.servers[0]
		w.servers[len(w.servers)-1].sees(1)
		s.Refresh()
		time.Sleep(readGap)
		w.swap()
		begun := time.Now()
		s.sees(2)
		if time.Since(begun) > 0 {
			t.Error("a request has waited for a refresh")
		}
	})
}

func TestReadThatCameTooEarlyIsMadeAgainBeforeTheSwapsAnswer(t *testing.T) {
	const readTime, swapTime = 10 * time.Millisecond, 40 * time.Millisecond
	for late, wantReads := range map[time.Duration]int64{0: 1, 15 * time.Millisecond: 2, 25 * time.Millisecond: 3} {
		inWorld(t, 1, func(w *world) {
			w.giveShares(DefaultDirectReads)
			s := w.servers[0]
			s.readTime.Store(int64(readTime))
			s.sees(0)
			time.Sleep(time.Second)
			s.reads.Store(0)
			entry, sent := wal.NewNonce(), time.Now()
			record := wal.RecordRef{Nonce: wal.NewNonce(), Entries: 1, Size: int64(len(entry))}
			ended := s.ExpectSwapOf(entry, swapTime)
			s.NoteRecord(record.Link(testRepo).Key, entry[:])
			time.AfterFunc(swapTime/2+late, func() { w.change(func(next *wal.Index) { next.Carry(record, entry[:]) }) })
			time.Sleep(swapTime + late)
			ended()
			answered := time.Now()
			_, err := s.OwnHead(w.t.Context(), sent, func(h commit.Head) bool { return h.Index.Has(record) })
			if waited := time.Since(answered); err != nil || waited > 0 || s.reads.Load() != wantReads {
				t.Errorf("a swap is %v late: got %v, %v after its answer, by %d reads; want no wait, and %d", late, err, waited, s.reads.Load(), wantReads)
			}
		})
	}
}
