package sim

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A lastingFault is a fault that lasts, on a machine or on its way to another.
type lastingFault struct {
	kind        string
	on, towards string
}

const (
	paused     = "paused"
	storeCut   = "cut off from the store"
	storeFlaky = "on a flaky store"
	linkCut    = "cut off from"
	linkFlaky  = "on a flaky network"
	confused   = "ranking backwards"
	suspects   = "suspicious of"
	losesSwaps = "set to lose its swaps, and to die once it has announced"
)

func (w *world) inject(s lastingFault, d time.Duration) {
	w.logf("%s is %s %s for %v", s.on, s.kind, s.towards, d)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faultsUntil[s] = max(w.faultsUntil[s], w.now()+d)
}

func (w *world) left(s lastingFault) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.faultsUntil[s] - w.now()
}

func (w *world) suffers(s lastingFault) bool { return w.left(s) > 0 }

// clearFaults ends every lasting fault.
func (w *world) clearFaults() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.faultsUntil)
}

// A fault strikes a server, and lasts for d if it lasts at all.
type fault func(s *server, roll dice, d time.Duration)

func lasting(kind string) fault {
	return func(s *server, _ dice, d time.Duration) { s.inject(lastingFault{kind, s.Name, ""}, d) }
}

func everywhere(kind string) fault {
	return func(s *server, _ dice, d time.Duration) {
		for _, m := range s.machines {
			s.inject(lastingFault{kind, m.Name, ""}, d)
		}
	}
}

// faults are drawn by their place in order of name, so a new name can change every schedule.
var faults = map[string]fault{
	"pause":                 lasting(paused),
	"flaky store":           lasting(storeFlaky),
	"flaky store for all":   everywhere(storeFlaky),
	"store cut off for all": everywhere(storeCut),
	"flaky network":         everywhere(linkFlaky),
	"confused ranking":      lasting(confused),
	"store cut off": func(s *server, _ dice, d time.Duration) {
		s.inject(lastingFault{storeCut, s.Name, ""}, d)
		s.inject(lastingFault{suspects, s.Name, s.Name}, d)
	},
	"isolation": func(s *server, _ dice, d time.Duration) { s.isolate(d) },
	"one-way cuts": func(s *server, roll dice, d time.Duration) {
		for range s.servers {
			s.inject(lastingFault{linkCut, pick(roll, s.machines...).Name, pick(roll, s.machines...).Name}, d)
		}
	},
	"crash": func(s *server, roll dice, d time.Duration) {
		s.restart(func() {
			if roll.percent(50) {
				os.RemoveAll(s.disk)
			}
			time.Sleep(d / 8)
		})
	},
	"wiped disk":        func(s *server, _ dice, _ time.Duration) { os.RemoveAll(s.disk) },
	"random corruption": corruptDisk,
	"flood":             flood,
}

// injectFaults brings on faults until ctx ends.
func (w *world) injectFaults(ctx context.Context) {
	d, names := w.dice("faults"), slices.Sorted(maps.Keys(faults))
	for sleep(ctx, w.think(d, w.faultGap, w.faultGap/4)) == nil {
		name, s := pick(d, names...), w.anyServer(d)
		if w.largePercent > 0 && d.percent(30) {
			name = "random corruption" // Only large packs reach the disk.
		}
		if d.percent(30) {
			s = w.machines[0].server.Load() // The committer has most to lose.
		}
		w.logf("fault: %s on %s", name, s.Name)
		w.count("fault", 1)
		faults[name](s, d, d.upTo(20*time.Second))
	}
}

// restart crashes the server, unless it has crashed, and then boots another.
func (s *server) restart(meanwhile func()) {
	if s.restarting.CompareAndSwap(false, true) {
		s.crash()
		meanwhile()
		s.boot(s.machine)
	}
}

func (s *server) isolate(d time.Duration) {
	for _, m := range s.machines {
		s.inject(lastingFault{linkCut, s.Name, m.Name}, d)
		s.inject(lastingFault{linkCut, m.Name, s.Name}, d)
	}
}

// corruptDisk damages every file on the disk, mapped or not.
func corruptDisk(s *server, roll dice, _ time.Duration) {
	where := roll.Float64()
	for _, path := range must(filepath.Glob(filepath.Join(s.disk, "*", "*"))) {
		if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			if size := must(f.Stat()).Size(); size > 0 {
				f.WriteAt([]byte{0xa5}, int64(where*float64(size)))
			}
			f.Close()
		}
	}
}

// flood moves the log on by about a window at a stroke, as a busy repository
// would in half a minute, so that entries in flight turn void or are forgotten.
func flood(s *server, roll dice, _ time.Duration) {
	if !s.floods {
		return
	}
	ctx, store := context.Background(), s.bucket.Client()
	store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		return s.referee.watch(call, s.now(), apply)
	})
	head, err := commit.ReadHead(ctx, store, repo, commit.Head{})
	if errors.Is(err, wal.ErrHeld) {
		return
	}
	must(0, err)
	if carried, ok := head.Index.Carried(); ok { // As any committer must, before it swaps.
		must(bucket.Write(ctx, store, carried.Link(repo).Key, carried.Carried))
	}
	noop := must(wal.Propose(&wal.Entry{ID: wal.EntryID{Stamp: head.Index.Position}, Revoke: &wal.Revoke{}}))
	record, data := wal.NewRecord(head.Index.Generation, slices.Repeat([]wal.Proposal{noop}, pick(roll, 1, 1, 2)*int(wal.Window)-roll.IntN(4)))
	must(bucket.Write(ctx, store, record.Link(repo).Key, data))
	if next := head.Index.Next(); next.Append(record) {
		store.Swap(ctx, repo.IndexKey(), head.Version, next.Encode())
	}
}
