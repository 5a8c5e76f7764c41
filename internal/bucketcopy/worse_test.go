package bucketcopy_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/datakey"
	"kedge.dev/kedge/internal/log/wal"
)

func read(b bucket.Bucket, key string) string {
	data, _, _ := b.Get(context.Background(), key, bucket.Absent)
	return string(data)
}

func flip(b bucket.Bucket, key string, at int) {
	data := []byte(read(b, key))
	data[at] ^= 1
	write(b, key, string(data))
}

// openKey starts a server's use of the data key, with a new secret if it has a previous one.
func openKey(b bucket.Bucket, c datakey.Config) string {
	return string(must(datakey.Open(context.Background(), b, c))[0])
}

func newSecret() *auth.Keys { return must(auth.ParseKeys(auth.NewSecret())) }

func (s *site) limit(account string, repositories int) (int, string) {
	return s.try("PATCH", "/api/v1/limits", fmt.Sprintf(`{"account": %q, "limits": {"repositories": %d}}`, account, repositories))
}

func (s *site) branch(repo, name string) (int, string) {
	return s.try("POST", repo+"/commits", fmt.Sprintf(`{"branch": %q, "message": "m", "files": [{"path": "f", "content": "c"}]}`, name))
}

func takeBack(t *testing.T, from, to bucket.Bucket, key string, force bool) error {
	_, err := bucketcopy.TakeBack(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Log: quiet}, key, force)
	return err
}

func accept(t *testing.T, from, to bucket.Bucket, key string) {
	t.Helper()
	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Log: quiet, Accept: []string{key}}))
	defer c.Close()
	pass(t, c)
}

func wantHeld(t *testing.T, c *bucketcopy.Copier, key string) {
	t.Helper()
	asOf := c.AsOf()
	report, err := c.Pass(t.Context())
	if err == nil || report.Held != 1 || !strings.Contains(err.Error(), "--accept "+key) || !c.AsOf().Equal(asOf) {
		t.Fatalf("a pass gives %+v, %v; want it to hold %s, and to leave the copy's time", report, err, key)
	}
}

// documentedKinds has a pattern for the keys of each row of internal/log/FORMAT.md, or says why the source in the test below needs none.
var documentedKinds = map[string]string{
	"record": `\.record$`, "page": `\.page$`, "pack": `\.pack$`, "manifest": `\.(manifest|refs|memory|history|receipts)$`, "lfs": `\.lfs$`,
	"lfs/": `/lfs/`, "pins/": `/pins/`, "members/": `^members/`, "forks/": `^(forks|expiring)/`, "hooks/": `^hooks/`, "revoked/": `^revoked/`,
	"keys/data": `^keys/data$`, "limits/table": `^limits/table$`, "maintain/": `^maintain/(retention|ticks)$`, "format/level": `^format/level$`,
	"snapshot":      "not made: a derived file is copied by its hash, as a table of LFS objects is",
	"graph":         "not made: it is a derived file too",
	"holds/":        "not made: it is written from what the forks use, as a pin is",
	"purged/":       `^purged/`,
	"audit/":        "not made: see TestCopyKeepsAndRepairsAFileOfTheTrail",
	"trail/":        "not made: see the same",
	"erased/":       `^erased/`,
	"names/":        `^names/`,
	"cluster/":      "not made: see TestLostClusterID",
	"copy/":         "not made: a source has none",
	"fingerprints/": "not made: it is never copied; see TestLogThatHasLostItsFingerprintsIsHeld",
	"rollup":        "not made: it is never copied",
	"answers/":      "not made: it is never copied",
	"dates/":        "not made: it is never copied",
	"stopped/":      "not made: it is never copied",
	"announce/":     "not made: it is never copied",
}

// kindsOfKey returns one key of each kind, the indexes among them.
func kindsOfKey(t *testing.T, b bucket.Bucket) []string {
	keys, chosen := slices.Sorted(maps.Keys(keysOf(b, ""))), map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([^`]+)`").FindAllStringSubmatch(string(must(os.ReadFile("../log/FORMAT.md"))), -1) {
		pattern, found := documentedKinds[row[1]], false
		if pattern == "" {
			t.Errorf("internal/log/FORMAT.md has keys of the kind %s; decide in held.go what may replace one, and add it to documentedKinds", row[1])
			continue
		}
		for _, key := range keys {
			if kind := regexp.MustCompile(pattern).FindString(key); kind != "" && !strings.HasPrefix(key, "data/eve/") { // That repository must go on.
				chosen[kind], found = key, true
			}
		}
		if !found && !strings.HasPrefix(pattern, "not made") {
			t.Errorf("the source has no key of the kind %s", row[1])
		}
	}
	return slices.Concat(slices.Collect(maps.Values(chosen)), slices.Collect(maps.Keys(keysOf(b, "index/_kedge/"))), []string{"index/acme/web", "index/bob/web"})
}

func TestCopyNeverGetsWorse(t *testing.T) {
	t.Parallel()
	source, secret := newSource(t), newSecret()
	write(source.bucket, "format/level", fmt.Sprint(wal.NewestFormat))
	write(source.bucket, "maintain/retention", "0h0m0s")
	dataKey := openKey(source.bucket, datakey.Config{Keys: secret})
	life[0](source)
	source.limit("owner:acme", 10)
	older := source.bucket.Copy()
	write(older, "format/level", "8")
	secret, previous := newSecret(), secret
	openKey(source.bucket, datakey.Config{Keys: secret, Previous: previous})
	source.limit("owner:acme", 4321)
	source.collect("acme/web")
	for _, repo := range []string{"acme/web", "bob/web", "eve/other"} {
		source.commit(repo, "later")
	}
	source.do("POST", "/api/v1/tokens/revoke", `{"id": "leaked", "exact": true}`)
	write(source.bucket, wal.Repo("acme/web").NewPurgeNote(), "")
	write(source.bucket, wal.Repo("acme/old").ErasedKey(), "")
	want, first := source.verified(), buckettest.NewMemory()
	whole := source.bucket.Copy()
	pass(t, open(t, whole, first))
	delete(want, "eve/other")

	faults := map[string]func(b *buckettest.Memory, key string){
		"lost":      func(b *buckettest.Memory, key string) { must(0, b.Delete(context.Background(), key)) },
		"cut short": func(b *buckettest.Memory, key string) { write(b, key, read(b, key)[:len(read(b, key))/2]) },
		"flipped": func(b *buckettest.Memory, key string) {
			if data := read(b, key); strings.Contains(data, "4321") {
				flip(b, key, strings.Index(data, "4321")+1)
			} else if data != "" {
				flip(b, key, len(data)/2)
			}
		},
		"overwritten": func(b *buckettest.Memory, key string) { write(b, key, "other bytes") },
		"older": func(b *buckettest.Memory, key string) {
			if data := read(older, key); data != "" && key != "maintain/ticks" { // Any value of that will do.
				write(b, key, data)
			}
		},
	}
	for _, key := range kindsOfKey(t, whole) {
		for name, fault := range faults {
			from, to := whole.Copy(), first.Copy()
			fault(from, key)
			if maps.Equal(keysOf(from, key), keysOf(whole, key)) {
				continue
			}
			t.Run(name+" "+key, func(t *testing.T) {
				t.Parallel()
				c, mustFail := open(t, from, to), regexp.MustCompile(`^(index|keys|limits|format|maintain)/`).MatchString(key)
				check := func() {
					if _, err := c.Pass(t.Context()); mustFail && (err == nil || !strings.Contains(err.Error(), "take-back COPY SOURCE "+key)) {
						t.Errorf("a pass gives %v, want a failure that says how to put the key back", err)
					}
					must(c.Prune(t.Context()))
				}
				check()
				// The cluster goes on, unless no server starts on it or no token works. A new counter is as good as the old.
				// A lost level is stored again before the next write, as an outdated one is.
				mustFail = mustFail && key != "maintain/ticks" && (name != "lost" || key != "format/level")
				status := 0
				if s, err := tryServe(t, from); err == nil {
					s.branch("acme/web", "agent")
					s.branch("bob/web", "agent")
					status, _ = s.branch("eve/other", "last")
					s.limit("owner:eve", 10)
					s.Close()
					_, _ = datakey.Open(t.Context(), from, datakey.Config{Keys: secret, Expected: true, ReplaceLost: true})
				}
				if status != http.StatusCreated && mustFail {
					from.Become(withCommit(t, from, whole, key))
				}
				for range 3 {
					check()
				}
				s := serve(t, to.Copy())
				defer s.Close()
				got := s.verified()
				delete(got, "eve/other")
				for repo, facts := range got {
					got[repo] = regexp.MustCompile(`{refs/heads/agent \w+} `).ReplaceAllString(facts, "")
				}
				wantSame(t, got, want)
				if limits := s.do("GET", "/api/v1/limits", ""); !strings.Contains(limits, "4321") {
					t.Errorf("the copy has the limits %s", limits)
				}
				s.do("GET", "eve/other/refs/heads/last", "")
				s.checkGoesOn()
				for _, prefix := range []string{wal.ExpiryPrefix, "index/_kedge/", "revoked/"} {
					if len(keysOf(to, prefix)) < len(keysOf(first, prefix)) {
						t.Errorf("the copy has lost a key under %s", prefix)
					}
				}
				if openKey(to, datakey.Config{Keys: secret, Expected: true}) != dataKey || strings.TrimSpace(read(to, "format/level")) != read(whole, "format/level") {
					t.Error("the copy has another data key or level")
				}
				if mustFail {
					must(0, takeBack(t, to, from, key, true))
					pass(t, c)
					factsOf(t, from)
				}
			})
		}
	}
}

// withCommit returns a bucket with a later commit, which a server that had read a key before its damage has made.
func withCommit(t *testing.T, damaged, whole *buckettest.Memory, key string) *buckettest.Memory {
	s := serve(t, whole.Copy())
	s.branch("eve/other", "last")
	s.Close()
	write(s.bucket, key, read(damaged, key))
	return s.bucket
}

func TestEditsOfTheClustersKeysAreCopied(t *testing.T) {
	t.Parallel()
	source, to, secret := newSource(t), buckettest.NewMemory(), newSecret()
	source.commit("acme/web", "one")
	// These are as an older build wrote them.
	write(source.bucket, "format/level", "6")
	openKey(source.bucket, datakey.Config{Keys: secret})
	write(source.bucket, datakey.Key, strings.Split(read(source.bucket, datakey.Key), "#")[0])
	write(source.bucket, "limits/table", `{"owner:old":{"limits":{"refs":1}}}`)
	c := open(t, source.bucket, to)
	pass(t, c)
	write(source.bucket, "limits/table", `{"owner:old":{"limits":{"refs":2}}}`)
	pass(t, c)
	for _, edits := range []int{1, 3, 70} {
		for i := range edits {
			previous := secret
			secret = newSecret()
			openKey(source.bucket, datakey.Config{Keys: secret, Previous: previous})
			if status, answer := source.limit("subject:ann", 100*edits+i); status != http.StatusOK {
				t.Fatal(answer)
			}
		}
		pass(t, c)
		for _, key := range []string{datakey.Key, "limits/table"} {
			if read(to, key) != read(source.bucket, key) {
				t.Errorf("after %d edits, the copy has another %s", edits, key)
			}
		}
	}
}

// An older build would take the copy's indexes for damaged ones.
func TestCopyOfANewerFormatIsLeftAlone(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	c := open(t, source.bucket, to)
	pass(t, c)
	write(to, "format/level", fmt.Sprint(wal.NewestFormat+1))
	had := keysOf(to, "")
	if _, err := c.Pass(t.Context()); !errors.Is(err, wal.ErrVersion) || !maps.Equal(had, keysOf(to, "")) {
		t.Errorf("a pass gives %v, want an error about the format, and no change", err)
	}
}

func TestNewerLevelIsTakenBackOnlyByForce(t *testing.T) {
	t.Parallel()
	source, to, newer := newSource(t), buckettest.NewMemory(), fmt.Sprint(wal.NewestFormat+1)
	source.commit("acme/web", "one")
	from := source.bucket.Copy()
	write(from, "format/level", fmt.Sprint(wal.NewestFormat))
	pass(t, open(t, from, to))
	write(from, "format/level", newer)
	if err := takeBack(t, to, from, "format/level", false); !errors.Is(err, bucketcopy.ErrNeedsForce) || read(from, "format/level") != newer {
		t.Errorf("taking it back gives %v, want a refusal", err)
	}
}

func TestLostClusterID(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	from := source.bucket.Copy()
	pass(t, open(t, from, to))
	must(0, from.Delete(t.Context(), cluster.IDKey))
	if _, err := tryOpen(t, from, to); err == nil || !strings.Contains(err.Error(), "take-back COPY SOURCE cluster/id") {
		t.Errorf("a source with no id gives %v, want advice", err)
	}
	must(0, takeBack(t, to, from, cluster.IDKey, false))
	pass(t, open(t, from, to))
	write(from, cluster.IDKey, "made by a restart")
	if err := takeBack(t, to, from, cluster.IDKey, false); !errors.Is(err, bucketcopy.ErrNeedsForce) {
		t.Errorf("taking the id back over another gives %v", err)
	}
	accept(t, from, to, cluster.IDKey)
	pass(t, open(t, from, to))
}

func TestNoLogBeginsOverALostOne(t *testing.T) {
	t.Parallel()
	for name, lead := range map[string]func(*site){
		"one record": func(s *site) { s.do("PUT", "acme/web", "") },
		"a fork":     func(s *site) { s.commit("bob/web", "one"); s.fork("bob/web", "acme/web") },
		"collected":  func(s *site) { s.commit("acme/web", "one"); s.collect("acme/web") },
		"begun by an older build": func(s *site) {
			s.commit("acme/web", "one")
			must(0, s.bucket.Delete(s.Context(), wal.Repo("acme/web").BegunKey(), wal.Repo("acme/web").NameKey()))
		},
	} {
		for _, moved := range []bool{false, true} {
			t.Run(fmt.Sprint(name, moved), func(t *testing.T) {
				t.Parallel()
				s := newSource(t)
				lead(s)
				s.commit("eve/web", "one")
				if to := buckettest.NewMemory(); moved {
					pass(t, open(t, s.bucket, to))
					s = serve(t, to)
					defer s.Close()
					s.commit("eve/web", "two")
				}
				if err := bucketcopy.BeginAgain(t.Context(), s.bucket, "acme/web"); err == nil {
					t.Error("a sound log was given up")
				}
				must(0, s.bucket.Delete(t.Context(), "index/acme/web"))
				for _, request := range [][3]string{{"PUT", "acme/web"}, {"POST", "acme/web/verify"}, {"POST", "eve/web/forks", `{"name": "acme/web"}`}} {
					if status, answer := s.try(request[0], request[1], request[2]); !strings.Contains(answer, "has lost this repository's index") {
						t.Errorf("%v gives %d %s, want a refusal", request, status, answer)
					}
				}
				if keys := keysOf(s.bucket, "index/acme/web"); len(keys) > 0 && !isLost(s.bucket, "acme/web") {
					t.Fatal("a new log has begun")
				}
				must(0, bucketcopy.BeginAgain(t.Context(), s.bucket, "acme/web"))
				if status, _ := s.try("GET", "acme/web", ""); status != http.StatusNotFound {
					t.Errorf("a name that was given up gives %d", status)
				}
				s.commit("acme/web", "anew")
				s.collect("acme/web")
				s.verified()
			})
		}
	}
}

func TestLostIndexIsTakenBack(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	life[0](source)
	older := read(source.bucket, "index/acme/web")
	source.commit("acme/web", "copied")
	c := open(t, source.bucket, to)
	pass(t, c)
	want := source.verified()
	last := source.commit("acme/web", "not copied")
	if err := takeBack(t, to, source.bucket, "index/acme/web", true); err == nil {
		t.Fatal("a sound log was rolled back")
	}
	write(source.bucket, "index/acme/web", older)
	if status, _ := source.try("GET", "acme/web", ""); status != http.StatusInternalServerError {
		t.Errorf("the older index gives %d, want it held", status)
	}
	wantHeld(t, c, "index/acme/web")
	must(0, bucketcopy.ResumeRepo(t.Context(), source.bucket, "acme/web"))
	source.commit("acme/web", "on the older log")
	if err := takeBack(t, to, source.bucket, "index/acme/web", false); !errors.Is(err, bucketcopy.ErrNeedsForce) {
		t.Errorf("taking an index back over later pushes gives %v", err)
	}
	source.collect("acme/web") // The bucket no longer has the files of the copy's index.
	must(0, source.bucket.Delete(t.Context(), "index/acme/web"))
	wantHeld(t, c, "index/acme/web")
	had := keysOf(to, "")
	must(0, takeBack(t, to, source.bucket, "index/acme/web", false))
	if !maps.Equal(had, keysOf(to, "")) {
		t.Error("the copy was changed")
	}
	wantSame(t, source.verified(), want)
	next := source.commit("acme/web", "after")
	if status, _ := source.try("GET", fmt.Sprint("acme/web/events?after=", last), ""); status != http.StatusGone {
		t.Errorf("a cursor of the lost log gives %d, want 410", status)
	}
	onCopy := serve(t, to.Copy())
	defer onCopy.Close()
	if first := onCopy.commit("acme/web", "on the copy"); first < next+wal.CopyLead/4 {
		t.Errorf("the copy goes on at %d, and the source is at %d", first, next)
	}
	pass(t, c)
	wantSame(t, factsOf(t, to), source.verified())

	must(0, source.bucket.Delete(t.Context(), "index/bob/web"))
	must(0, bucketcopy.BeginAgain(t.Context(), source.bucket, "bob/web"))
	accept(t, source.bucket, to, "index/bob/web")
	wantSame(t, factsOf(t, to), source.verified())
}

func TestOlderCopyIsNotCopiedOverALaterOne(t *testing.T) {
	t.Parallel()
	source, backup, spare := newSource(t), buckettest.NewMemory(), buckettest.NewMemory()
	c := open(t, source.bucket, backup)
	for round := range 3 {
		source.commit("acme/web", fmt.Sprint(round))
		pass(t, c)
		for range 2 {
			had := keysOf(backup, "")
			if _, err := tryOpen(t, spare, backup); err == nil || !maps.Equal(had, keysOf(backup, "")) {
				t.Errorf("in round %d, the wrong way round gives %v, want an error and no change", round, err)
			}
			pass(t, open(t, backup, spare))
		}
		wantSame(t, factsOf(t, spare), source.verified())
	}
}

func TestForkCarriesNoDamageToItsParent(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	pass(t, open(t, source.bucket, to))
	source.branch("acme/web", "marked")
	source.fork("acme/web", "bob/web")
	source.settle("acme/web")
	from := source.bucket.Copy()
	for key := range keysOf(from, "data/acme/web/") {
		if at := bytes.Index([]byte(read(from, key)), []byte("heads/marked")); at >= 0 && wal.KindOf(key) == wal.KindRecord {
			flip(from, key, at)
		}
	}
	c := open(t, from, to)
	if report, _ := c.Pass(t.Context()); report.Failed != 1 || report.Copied != 1 {
		t.Fatalf("%+v, want only the fork copied", report)
	}
	from.Become(source.bucket)
	pass(t, c)
	wantSame(t, factsOf(t, to), source.verified())
}

func TestReadingAndMistypingLeaveACopyAlone(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	c := open(t, source.bucket, to)
	pass(t, c)
	s := must(tryServe(t, to))
	defer s.Close()
	for path, body := range map[string]string{"gc": "", "verify": "", "purge": fmt.Sprintf(`{"objects": ["%040d"]}`, 1)} {
		if status, answer := s.try("POST", "acme/wbe/"+path, body); status != http.StatusNotFound {
			t.Errorf("%s of a name that never existed gives %d %s, want 404", path, status, answer)
		}
	}
	served := &bucketcopy.Served{Bucket: to}
	must(0, served.Open(t.Context()))
	must(served.Swap(t.Context(), wal.Repo("acme/web").NewFileMark(), bucket.Absent, nil)) // A long export does this.
	pass(t, c)
}

func TestUndeleteOnACopyKeepsItsPast(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	write(source.bucket, "maintain/retention", "1h")
	good := source.commit("acme/web", "good")
	source.commit("acme/web", "bad")
	pass(t, open(t, source.bucket, to))
	beyond := source.commit("acme/web", "lost")
	s := serve(t, to)
	defer s.Close()
	after := s.commit("acme/web", "after the move")
	for _, names := range [][2]string{{"acme/web", "acme/old"}, {"acme/old", "acme/older"}, {"acme/older", "acme/older"}} {
		s.do("DELETE", names[0], "")
		s.do("POST", names[0]+"/undelete", fmt.Sprintf(`{"name": %q}`, names[1]))
		for _, query := range []string{"/refs?at=", "/events?after="} {
			for at, want := range map[wal.Position]int{good: http.StatusOK, beyond: http.StatusGone, after: http.StatusOK} {
				if status, answer := s.try("GET", fmt.Sprint(names[1], query, at), ""); status != want {
					t.Errorf("%s%s%d gives %d %s, want %d", names[1], query, at, status, answer, want)
				}
			}
		}
		if events := s.do("GET", fmt.Sprint(names[1], "/events?after=", good), ""); strings.Count(events, `"push"`) != 2 {
			t.Errorf("%s has the events %s, want each later push once", names[1], events)
		}
	}
}
