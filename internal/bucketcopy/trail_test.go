package bucketcopy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/trail"
)

var lostOfTrail = regexp.MustCompile(`^the source has lost or damaged files of the audit trail.* kedge repair acme/web --bucket SOURCE`)

// trailOf returns the kind and position of each record.
func trailOf(t *testing.T, b *buckettest.Memory) string {
	t.Helper()
	s := serve(t, b.Copy())
	defer s.Close()
	var page struct {
		Events []struct {
			Kind     string
			Position wal.Position
		}
	}
	must(0, json.Unmarshal([]byte(s.do("GET", "acme/web/audit", "")), &page))
	return strings.Trim(fmt.Sprint(page.Events), "[]")
}

// raiseCounterUntil does what a running cluster would.
func raiseCounterUntil(t *testing.T, b bucket.Bucket, done func() bool) {
	for counter := age.NewClock(b, 0); !done(); time.Sleep(counter.Interval()) {
		must(counter.Read(t.Context()))
		must(0, counter.RaiseIfDue(t.Context()))
	}
}

// expire moves the events of acme/web to its trail.
func (s *site) expire() {
	raiseCounterUntil(s.T, s.bucket, func() bool {
		s.try("POST", "acme/web/gc", "")
		return strings.Contains(s.do("GET", "acme/web/events", ""), `"events":[]`)
	})
}

// withTrail returns a bucket whose one repository has a file in its trail, and that file's key.
func withTrail(t *testing.T) (*buckettest.Memory, string) {
	source := newSource(t)
	source.commit("acme/web", "one")
	source.expire()
	files := slices.Collect(maps.Keys(keysOf(source.bucket, trail.Prefix)))
	if len(files) != 1 || len(keysOf(source.bucket, trail.NotePrefix)) != 1 {
		t.Fatalf("the trail has the files %v; want one, with its note", files)
	}
	return source.bucket.Copy(), files[0]
}

func TestCopyHasTheWholeTrailAfterEveryWrite(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(*site){
		"expiry":  (*site).expire,
		"erasure": func(s *site) { s.erase("acme/web") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, to := newSource(t), buckettest.NewMemory()
			source.commit("acme/web", "one")
			c := open(t, source.bucket, to)
			pass(t, c)
			want := trailOf(t, to)
			giveUp(source)
			var mu sync.Mutex
			var killed []*buckettest.Memory
			to.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				mu.Lock()
				defer mu.Unlock()
				err := apply()
				if isWrite(call) && !strings.HasPrefix(call.Key, "copy/") {
					killed = append(killed, to.Copy())
				}
				return err
			})
			pass(t, c)
			if want == "" || len(keysOf(to, trail.NotePrefix)) == 0 {
				t.Fatal("no event has moved to the trail")
			}
			for i, b := range killed {
				if got := trailOf(t, b); !strings.HasPrefix(got, want) || strings.Contains(got, "lost") {
					t.Errorf("after write %d the trail has %q; want it to begin with %q", i, got, want)
				}
			}
		})
	}
}

func TestCopyKeepsAndRepairsAFileOfTheTrail(t *testing.T) {
	t.Parallel()
	whole, key := withTrail(t)
	sound := read(whole, key)
	lose := func(b bucket.Bucket, keys ...string) { must(0, b.Delete(t.Context(), keys...)) }
	for name, harm := range map[string]func(bucket.Bucket){
		"lost":                func(b bucket.Bucket) { lose(b, key) },
		"lost with no note":   func(b bucket.Bucket) { lose(b, key, trail.NotePrefix+key[len(trail.Prefix):]) },
		"cut short":           func(b bucket.Bucket) { write(b, key, sound[:len(sound)-1]) },
		"empty":               func(b bucket.Bucket) { write(b, key, "") },
		"of no known version": func(b bucket.Bucket) { write(b, key, sound[:4]+"\xff"+sound[5:]) },
		"another file": func(b bucket.Bucket) {
			write(b, key, string(wal.EncodeEvents([]wal.Event{{Position: 1, UnixMillis: 1}})))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := whole.Copy(), buckettest.NewMemory()
			c := open(t, from, to)
			pass(t, c)
			harm(from)
			pruneDespiteLosses(t, c, lostOfTrail)
			if read(to, key) != sound || len(keysOf(to, trail.NotePrefix)) != 1 {
				t.Fatal("the copy has given up the file, or its note")
			}
			done := must(admin.Repair(t.Context(), from, "acme/web", admin.BucketSource{Bucket: to}, t.TempDir(), func(string) {}))
			if !slices.Equal(done.PutBack, []string{key}) || read(from, key) != sound {
				t.Errorf("a repair gives %+v", done)
			}
			pass(t, c)
		})
	}
}

func TestRepairTakesNoTrailOfAnotherCluster(t *testing.T) {
	t.Parallel()
	other, _ := withTrail(t)
	write(other, cluster.IDKey, "other")
	source := newSource(t)
	source.commit("acme/web", "two")
	if done := must(admin.Repair(t.Context(), source.bucket, "acme/web", admin.BucketSource{Bucket: other}, t.TempDir(), func(string) {})); len(done.PutBack) > 0 {
		t.Errorf("a repair gives %+v", done)
	}
}

func TestCopyDeletesAFileOfTheTrailThatHasHadItsTime(t *testing.T) {
	t.Parallel()
	from, key := withTrail(t)
	to := buckettest.NewMemory()
	c := open(t, from, to)
	pass(t, c)
	must(0, trail.SetPeriod(t.Context(), from, time.Nanosecond))
	raiseCounterUntil(t, from, func() bool { return must(trail.ReadTerm(t.Context(), from)).IsOver(key) })
	must(0, from.Delete(t.Context(), key, trail.NotePrefix+key[len(trail.Prefix):]))
	prune(t, c)
	if left := len(keysOf(to, trail.Prefix)) + len(keysOf(to, trail.NotePrefix)); left > 0 {
		t.Errorf("the copy has %d keys of the trail", left)
	}
}

func TestCopyHasTheLevelOfEachOfItsLogs(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	from := source.bucket.Copy()
	write(from, level.Key, fmt.Sprint(wal.NewestFormat-1))
	c := open(t, before(from, func(call buckettest.Call) error {
		if call.Key == wal.IndexPrefix && read(to, level.Key) != "" { // The pass is past the cluster's keys.
			write(from, level.Key, fmt.Sprint(wal.NewestFormat))
		}
		return nil
	}), before(to, func(call buckettest.Call) error {
		if isWrite(call) && strings.HasPrefix(call.Key, wal.IndexPrefix) && level.Parse([]byte(read(to, level.Key))) != wal.NewestFormat {
			t.Errorf("%s is written into a copy of level %s", call.Key, read(to, level.Key))
		}
		return nil
	}))
	if report := pass(t, c); report.Copied == 0 {
		t.Error("no log was copied")
	}
}

// One restore of millions of refs makes such a file.
func TestHugeFileOfTheTrailIsReadAndCopied(t *testing.T) {
	if testing.Short() {
		t.Skip("holds a gigabyte")
	}
	from, key := withTrail(t)
	want := trailOf(t, from)
	events := must(wal.DecodeEvents(t.Context(), []byte(read(from, key))))
	events[0].Options = slices.Repeat([]string{strings.Repeat("x", 1<<20)}, bucket.MaxGetBytes>>20)
	must(bucket.Write(t.Context(), from, key, wal.EncodeEvents(events)))
	to := buckettest.NewMemory()
	pass(t, open(t, from, to))
	if got := trailOf(t, to); got != want {
		t.Errorf("the copy's trail has %q; want %q", got, want)
	}
}
