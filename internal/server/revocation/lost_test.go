package revocation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// putBack leaves a bucket with exactly the keys and bytes of a backup.
func putBack(t *testing.T, b, backup *buckettest.Memory) {
	synctest.Wait() // A read that is due at this instant must not meet the bucket half restored.
	present, err := bucket.ListAll(t.Context(), b, "")
	for _, o := range present {
		err = errors.Join(err, b.Delete(t.Context(), o.Key))
	}
	for o, errList := range bucket.Objects(t.Context(), backup, "", "") {
		data, _, errGet := backup.Get(t.Context(), o.Key, bucket.Absent)
		_, errPut := bucket.Write(t.Context(), b, o.Key, data)
		err = errors.Join(err, errList, errGet, errPut)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestRevocationOutlastsARestoreOfTheBucketWhileAServerKnowsIt(t *testing.T) {
	for name, stage := range map[string]struct{ emptyBackup, inTables, onlyAnswered, overwritten, idle bool }{
		"plain":                        {},
		"the backup has no list":       {emptyBackup: true},
		"its ref tables are lost too":  {inTables: true},
		"its replica was dropped":      {inTables: true, idle: true},
		"no snapshot ever had it":      {onlyAnswered: true},
		"the log has grown past it":    {overwritten: true},
		"a new list has grown past it": {emptyBackup: true, overwritten: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := buckettest.NewMemory()
				running := start(t, b)
				if !stage.emptyBackup {
					revoke(t, running, "earlier", "")
				}
				backup := b.Copy()
				if stage.onlyAnswered {
					_ = running.readLock.Acquire(t.Context(), 1)
					revoke(t, running, token.ID, "")
					running.readLock.Release(1)
				} else {
					other := start(t, b)
					revoke(t, other, token.ID, "")
					if stage.inTables {
						fill(t, other, 0, 2000)
					}
					countRefs(t, running)
				}
				if stage.idle {
					time.Sleep(time.Hour)
				}
				for range 2 {
					putBack(t, b, backup)
					if stage.overwritten {
						fresh := start(t, b)
						for i := range 5 {
							revoke(t, fresh, fmt.Sprint("later ", i), "")
						}
					}
					var admitted atomic.Bool
					b.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
						if revoked, _ := running.cached.revokes(token); !revoked && !stage.onlyAnswered {
							admitted.Store(true)
						}
						return apply()
					})
					time.Sleep(2 * MaxAge)
					if err := running.Check(t.Context(), token); !errors.Is(err, errRevoked) || admitted.Load() {
						t.Fatalf("the server that knew says %v; it forgot for a moment: %v", err, admitted.Load())
					}
					time.Sleep(MaxAge)
					b.Intercept(nil)
					restarted := start(t, b)
					if err := restarted.Check(t.Context(), token); !errors.Is(err, errRevoked) {
						t.Errorf("a new server says %v", err)
					}
					if err := errors.Join(running.Check(t.Context(), of("innocent")), restarted.Check(t.Context(), of("innocent"))); err != nil {
						t.Error(err)
					}
					copies, err := bucket.ListAll(t.Context(), b, copyPrefix)
					if entries := countRefs(t, restarted) / 2; len(copies) != entries || err != nil {
						t.Errorf("%d entries have %d copies: %v", entries, len(copies), err)
					}
				}
			})
		})
	}
}

func TestServerThatIsNotInUseBringsARevocationBack(t *testing.T) {
	for name, then := range map[string]func(*List){
		"it runs on":       func(*List) { time.Sleep(MaxAge + time.Second) },
		"it stops at once": func(l *List) { time.Sleep(time.Millisecond); l.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := buckettest.NewMemory()
				idle, backup := start(t, b), b.Copy()
				revoke(t, idle, token.ID, "")
				time.Sleep(10 * time.Minute)
				putBack(t, b, backup)
				then(idle)
				if err := start(t, b).Check(t.Context(), token); !errors.Is(err, errRevoked) {
					t.Errorf("a new server says %v", err)
				}
			})
		})
	}
}

func TestServerThatIsNotInUseFallsSilentOnceTheTokensHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		revoke(t, start(t, b), token.ID, "")
		time.Sleep(2*time.Hour + clockSlack)
		b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			t.Errorf("it calls %+v", call)
			return apply()
		})
		time.Sleep(time.Hour)
	})
}

func TestStoreWhoseClockIsAheadDropsNoRevocation(t *testing.T) {
	s := wal.NewState(logRepo)
	s.Timeline.Latest.Unix = time.Now().Add(10 * clockSlack).Unix()
	var ref refs.Ref
	ref.Name = entry{keyOf("", token.ID).String(), sortable(time.Now().Add(time.Hour).Unix())}.expiryName()
	s.Refs.Set(ref, 1)
	if updates, _, err := dropExpired(s, ""); len(updates) > 0 || err != nil {
		t.Errorf("the entry of a token that still works is dropped: %v", err)
	}
}

// The bucket is then, byte for byte, one in which the token was never revoked.
func TestRevocationOutlastsARestoreThatNoServerOutlasts(t *testing.T) {
	var wrong error
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		l := start(t, b)
		revoke(t, l, "earlier", "")
		backup := b.Copy()
		revoke(t, l, token.ID, "")
		if err := start(t, backup).Check(t.Context(), token); !errors.Is(err, errRevoked) {
			wrong = cmp.Or(err, errors.New("the revoked token is admitted"))
		}
	})
	knownbug.ShowsAs(t, "revocation-lost-with-bucket", wrong, "the revoked token is admitted")
}

// The restore takes the table too, so it cannot be repaired.
func TestRevocationOutlastsARestoreThoughATableIsDamaged(t *testing.T) {
	const inTable = 5000
	for name, c := range map[string]struct {
		harm func(*os.File) error
		want int
	}{
		"a few bytes": {func(f *os.File) error { _, err := f.WriteAt(make([]byte, 64), 10_000); return err }, inTable + 1},
		"all of it":   {func(f *os.File) error { return f.Truncate(0) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, dir := buckettest.NewMemory(), t.TempDir()
				backup, other := b.Copy(), start(t, b)
				fill(t, other, 0, inTable)
				revoke(t, other, token.ID, "")
				running := startIn(t, b, dir, littleMemoryBytes)
				countRefs(t, running)
				time.Sleep(time.Hour / 2)
				putBack(t, b, backup)
				tables, _ := filepath.Glob(filepath.Join(dir, "*", "*.refs,*"))
				if len(tables) != 1 {
					t.Fatalf("the disk has %q, want one table", tables)
				}
				f, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
				if err != nil || errors.Join(c.harm(f), f.Close()) != nil {
					t.Fatal("cannot damage the table", err)
				}
				if err := running.Check(t.Context(), token); !errors.Is(err, errRevoked) {
					t.Fatalf("the server that knew says %v", err)
				}
				if entries := countRefs(t, running) / 2; entries != c.want {
					t.Errorf("%d entries are back, want %d", entries, c.want)
				}
				if err := running.Check(t.Context(), of("innocent")); (err == nil) != (c.want > inTable) {
					t.Errorf("another token gets %v, want it admitted only if every entry is back", err)
				}
			})
		})
	}
}

// The root of a table is at its end, and leads to both names of every entry.
func damageRoot(f *os.File) error {
	const harmed = 64
	_, errSeek := f.Seek(-harmed, io.SeekEnd)
	_, err := f.Write(make([]byte, harmed))
	return errors.Join(errSeek, err)
}

// harmAndRestore returns what a server that knew says of the token, once a restore has taken its table and the disk has harmed that.
func harmAndRestore(t *testing.T, memoryBytes int64, harm func(*os.File) error) (running, restarted error) {
	synctest.Test(t, func(t *testing.T) {
		b, dir := buckettest.NewMemory(), t.TempDir()
		backup, other := b.Copy(), start(t, b)
		revoke(t, other, token.ID, "")
		fill(t, other, 0, 5000)
		l := startIn(t, b, dir, memoryBytes)
		countRefs(t, l)
		time.Sleep(time.Hour / 2)
		putBack(t, b, backup)
		tables, _ := filepath.Glob(filepath.Join(dir, "*", "*.refs,*"))
		if len(tables) != 1 {
			t.Fatalf("the disk has %q, want one table", tables)
		}
		f, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
		if err != nil || errors.Join(harm(f), f.Close()) != nil {
			t.Fatal("cannot damage the table", err)
		}
		running = l.Check(t.Context(), token)
		if l.HasForgotten() != errors.Is(running, errForgot) {
			t.Errorf("a token gets %v, but HasForgotten is %v", running, l.HasForgotten())
		}
		_ = l.refresh(t.Context(), time.Now())
		restarted = start(t, b).Check(t.Context(), token)
	})
	return running, restarted
}

func TestRevocationOutlastsARestoreWhateverTheDiskDoes(t *testing.T) {
	for name, harm := range map[string]func(*os.File) error{
		"the root":  damageRoot,
		"all of it": func(f *os.File) error { return f.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			if running, restarted := harmAndRestore(t, 0, harm); !errors.Is(running, errRevoked) || !errors.Is(restarted, errRevoked) {
				t.Errorf("the server that knew says %v, and a new one %v; want %v", running, restarted, errRevoked)
			}
		})
	}
}

func TestServerThatHasLostRevocationsAdmitsNobody(t *testing.T) {
	if running, _ := harmAndRestore(t, littleMemoryBytes, damageRoot); !errors.Is(running, errForgot) {
		t.Errorf("the server that knew says %v, want %v", running, errForgot)
	}
}

func TestServerThatIsFarBehindOutlastsADamagedTable(t *testing.T) {
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		b, dir := buckettest.NewMemory(), t.TempDir()
		other, own := start(t, b), b.Client()
		fill(t, other, 0, 5000)
		l := startIn(t, own, dir, littleMemoryBytes)
		countRefs(t, l)
		own.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("cut off") })
		old, err := bucket.ListAll(t.Context(), b, "")
		c := other.config.Replicas.Open(logRepo)
		defer c.Close()
		err = errors.Join(err, c.WithSnapshot(t.Context(), c.Confirm, nil, func(s *replica.Snapshot) error {
			_, _ = c.Propose(t.Context(), s.State, wal.Entry{Skip: &wal.Skip{By: 2 * wal.Window}}) // It forgets its own verdict.
			return nil
		}))
		time.Sleep(time.Hour / 2)
		fill(t, other, 5000, 10_000)
		for _, o := range old { // A sweep does this after the retention window.
			if strings.HasSuffix(o.Key, ".refs") {
				err = errors.Join(err, b.Delete(t.Context(), o.Key))
			}
		}
		tables, _ := filepath.Glob(filepath.Join(dir, "*", "*.refs,*"))
		if err != nil || len(tables) != 1 {
			t.Fatalf("the disk has %q, want one table: %v", tables, err)
		}
		if err := errors.Join(os.Truncate(tables[0], 0), start(t, b).Check(t.Context(), token)); err != nil {
			t.Fatal(err)
		}
		own.Intercept(nil)
		time.Sleep(2 * MaxAge)
		refusal = l.Check(t.Context(), token)
	})
	if refusal != nil {
		t.Errorf("with no rollback, a good token is refused: %v", refusal)
	}
}
