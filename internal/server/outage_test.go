package server

import (
	"bufio"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/log/wal"
)

// These tests send the request of each of doorRows to a server whose store is failing, under a fake clock.

const (
	promptRefusal = 15 * time.Second
	// firstRefusal is when changes stop being left unknown.
	firstRefusal = 12 * time.Second
)

// An ending is what a client is told.
type ending string

const (
	succeeded ending = "succeeded"
	refused   ending = "refused"
	unknown   ending = "unknown"
)

// An outageScene's tested server has a store that can fail. The other is not its peer, and never suffers.
type outageScene struct {
	*held
	driver *failingDriver
}

func inOutageScene(t *testing.T, route string, row doorRow, story func(*outageScene)) {
	synctest.Test(t, func(t *testing.T) {
		w, store := newEmptyWorld(t), buckettest.NewMemory()
		t.Cleanup(func() { time.Sleep(time.Minute) }) // What the servers have begun ends.
		driver := newFailingDriver(store)
		w.other = w.startOn(store, retry.Wrap(newFailingDriver(store)), nil, newPipes())
		w.tested = w.startOn(store, retry.Wrap(driver), nil, newPipes())
		method, _, _ := strings.Cut(route, " ")
		s := &outageScene{&held{scene: w.newScene(row, doorEvent{}), method: method, row: row}, driver}
		defer driver.suffer(nil)
		story(s)
	})
}

// request sends the row's. It gives up long after the promise.
func (s *outageScene) request() (_ ending, took time.Duration, text string) {
	head, begun := s.head(), time.Now()
	conn := must(s.tested.dial(s.Context(), "", ""))
	defer conn.Close()
	must(0, conn.SetDeadline(begun.Add(10*time.Minute)))
	go io.WriteString(conn, head+s.body) // The server may answer without reading it all.
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: s.method})
	if err != nil {
		return unknown, time.Since(begun), err.Error()
	}
	var body []byte
	if s.row.effect != streams || response.StatusCode != http.StatusOK {
		body, err = io.ReadAll(response.Body)
	}
	took, text = time.Since(begun), fmt.Sprintf("%s %q %v", response.Status, body, err)
	switch {
	case err != nil, response.StatusCode == http.StatusGatewayTimeout, strings.Contains(text, "unknown_outcome"):
		return unknown, took, text
	case response.StatusCode >= http.StatusBadRequest, inBandRefusal.Match(body):
		return refused, took, text
	}
	return succeeded, took, text
}

var (
	inBandRefusal = regexp.MustCompile(`ng refs/|ERR |"error":`)
	storedObjects = regexp.MustCompile(`\d+ in LFS`)
)

// effects describes all that any row changes. An LFS object counts once it can be read.
func (s *outageScene) effects() string {
	get := func(path string) string {
		answer, _ := s.try(s.other, "GET", s.expand(path), "")
		return answer
	}
	return fmt.Sprintln(storedObjects.ReplaceAllString(s.facts(), ""), get("/{repo}.git/info/lfs/objects/"+oidOf("uploaded")),
		strings.Count(get("/api/v1/hooks"), `"url"`), "shared hooks",
		strings.Contains(get("/api/v1/owners/{owner}-none"), `"suspended":true`), "suspended",
		strings.Contains(get("/api/v1/limits"), "subject:"+s.name), "limited")
}

func (s *outageScene) warmUp() {
	_, _ = s.try(s.tested, "GET", s.expand(apiRepo+"/bundle"), "") // Some rows have no repository.
	time.Sleep(time.Second)
}

// endure has the request meet an outage, and then checks what became of it.
func (s *outageScene) endure(part storePart, how failure) {
	before := s.effects()
	s.driver.suffer(part.failing(how))
	begun := time.Now()
	end, text := s.requestInTime()
	if part.writes && (s.row.effect == reads || s.row.effect == streams) && end != succeeded {
		s.Errorf("a read %s, though only writes fail: %.300s", end, text)
	}
	if part.writes && s.row.effect == pushes && end == unknown {
		time.Sleep(firstRefusal - time.Since(begun))
		if again, took := s.commitTo(s.repo); again == unknown || took > promptRefusal {
			s.Errorf("after the first %v, a commit %s after %v", firstRefusal, again, took)
		}
	}
	if err := s.tested.server.bucket.Ready(s.Context()); part.writes && err != nil {
		s.Errorf("the server leaves its balancer, though only writes fail: %v", err)
	}
	s.driver.suffer(nil)
	time.Sleep(time.Minute)
	if after := s.effects(); end == refused && after != before {
		s.Errorf("it is refused with %.300s, and changes\n%sto\n%s", text, before, after)
	}
}

func outageRows(t *testing.T) map[string]doorRow {
	rows := maps.Clone(moreDoorRows)
	for _, route := range Routes() {
		row, ok := doorRows[route]
		if !ok {
			t.Errorf("%s has no row in doorRows", route)
		} else if row.effect != unrelated {
			rows[route] = row
		}
	}
	return rows
}

func TestEveryRouteEndsInTimeAndTrulyInEveryOutage(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("stages thousands of outages")
	}
	for route, row := range outageRows(t) {
		for _, warmth := range []string{"cold", "warm"} {
			t.Run(strings.ReplaceAll(route, "/", "|")+"/"+warmth, func(t *testing.T) {
				t.Parallel()
				tell := func(t *testing.T, story func(*outageScene)) {
					inOutageScene(t, route, row, func(s *outageScene) {
						if warmth == "warm" {
							s.warmUp()
						}
						story(s)
					})
				}
				var used map[storePart]bool
				tell(t, func(s *outageScene) {
					s.driver.suffer(nil)
					if end, _, text := s.request(); end != succeeded {
						s.Errorf("on a sound store it %s: %.300s", end, text)
					}
					used = s.driver.suffer(nil)
				})
				for part := range used {
					failures := []failure{silent, erring, throttled}
					if part.writes {
						failures = append(failures, overQuota, mute)
					}
					for _, how := range failures {
						t.Run(fmt.Sprint(part, "/", how), func(t *testing.T) { tell(t, func(s *outageScene) { s.endure(part, how) }) })
					}
				}
			})
		}
	}
}

func TestThrottledBulkReadEndsInTime(t *testing.T) {
	const route = "POST /api/v1/repos/{owner}/{name}/verify"
	var took time.Duration
	inOutageScene(t, route, doorRows[route], func(s *outageScene) {
		s.warmUp()
		s.driver.suffer(storePart{"data/", false}.failing(throttled))
		_, took, _ = s.request()
	})
	if took > promptRefusal {
		t.Errorf("it ends after %v", took)
	}
}

// Each swap that a request makes hangs in its turn.
func TestSwapsOutsideTheLogOutlastAHungConnectionAndABriefOutage(t *testing.T) {
	for _, route := range []string{"POST /api/v1/repos/{owner}/{name}/forks", "POST /api/v1/repos/{owner}/{name}/undelete", "PATCH /api/v1/limits"} {
		for _, how := range []failure{silent, mute, erring, throttled} {
			for _, outlasts := range []func(nth int64, after time.Duration) bool{
				func(nth int64, _ time.Duration) bool { return nth != 1 },
				func(nth int64, _ time.Duration) bool { return nth != 2 },
				func(_ int64, after time.Duration) bool { return after > 5*time.Second },
			} {
				inOutageScene(t, route, doorRows[route], func(s *outageScene) {
					swaps, begun := int64(0), time.Now()
					s.driver.suffer(&outage{how, func(key string, writes bool) bool {
						if !writes || (!strings.Contains(key, "/pins/") && key != "limits/table") {
							return false
						}
						swaps++
						return !outlasts(swaps, time.Since(begun))
					}})
					if end, took, text := s.request(); end != succeeded {
						s.Errorf("%s on a store that is briefly %s: it %s after %v: %.200s", route, how, end, took, text)
					}
				})
			}
		}
	}
}

func TestChangesOfLimitsFailTogetherWhileTheLimitsAreRead(t *testing.T) {
	inOutageScene(t, "", doorRow{}, func(s *outageScene) {
		s.driver.suffer(storePart{"", true}.failing(silent))
		var requests sync.WaitGroup
		for i := range 20 {
			requests.Go(func() {
				begun := time.Now()
				_, err := s.try(s.tested, "PATCH", "/api/v1/limits", fmt.Sprintf(`{"account": "subject:s%d", "limits": {"refs": 1}}`, i))
				if took := time.Since(begun); err == nil || took > promptRefusal {
					s.Errorf("a change of limits gives %v after %v", err, took)
				}
			})
		}
		time.Sleep(time.Second)
		if _, err := s.try(s.tested, "GET", "/api/v1/limits", ""); err != nil {
			s.Error(err)
		}
		requests.Wait()
	})
}

// commitTo is a request for a small commit.
func (s *outageScene) commitTo(repo wal.Repo) (ending, time.Duration) {
	s.method, s.row = "POST", doorRow{target: apiOf(repo) + "/commits", body: text(adding(wal.NewNonce().String()))}
	end, took, _ := s.request()
	return end, took
}

// withRepos makes some, which the tested server has yet to open.
func (s *outageScene) withRepos(n int) (repos []wal.Repo) {
	for i := range n {
		repos = append(repos, wal.Repo(fmt.Sprint("many/n", i)))
		s.do(s.other, "PUT", apiOf(repos[i]), "")
	}
	time.Sleep(time.Minute)
	return repos
}

func TestChangesAreRefusedOncePartOfTheStoreIsFull(t *testing.T) {
	under := func(prefix string) func(string) bool {
		return func(key string) bool { return strings.HasPrefix(key, prefix) }
	}
	for name, fails := range map[string]func(key string) bool{
		"all": under(""), "index": under("index/"), "data": under("data/"),
		"shard": func(key string) bool { return under("data/")(key) && crc32.ChecksumIEEE([]byte(key))%2 == 0 },
	} {
		for _, how := range []failure{silent, erring, throttled, overQuota} {
			t.Run(fmt.Sprint(name, "/", how), func(t *testing.T) {
				t.Parallel()
				inOutageScene(t, "", doorRow{}, func(s *outageScene) {
					repos := s.withRepos(4)
					s.driver.suffer(&outage{how, func(key string, writes bool) bool { return writes && fails(key) }})
					for end := succeeded; end == succeeded; {
						end, _ = s.commitTo(repos[0])
					}
					for _, repo := range append(repos, repos...) {
						if end, took := s.commitTo(repo); end != refused || took > promptRefusal {
							s.Errorf("a later commit to %s %s after %v", repo, end, took)
						}
					}
					s.driver.suffer(nil)
					for _, repo := range repos {
						if end, took := s.commitTo(repo); end != succeeded || took > 5*time.Second { // Several retries may be pausing, for up to a second each.
							s.Errorf("once the store has room, a commit to %s %s after %v", repo, end, took)
						}
					}
				})
			})
		}
	}
}

func TestRepositoryWhoseKeysFailIsRefusedAlone(t *testing.T) {
	for _, prefix := range []string{"index/many/n0", "data/many/n0/", "data/many/n0/0"} {
		inOutageScene(t, "", doorRow{}, func(s *outageScene) {
			repos := s.withRepos(2)
			s.driver.suffer(storePart{prefix, true}.failing(silent))
			for i, want := range []ending{unknown, succeeded, refused, succeeded, refused} {
				if end, took := s.commitTo(repos[i%2]); end != want {
					s.Errorf("while %s fails, commit %d %s after %v; want %s", prefix, i, end, took, want)
				}
			}
		})
	}
}

// The sound repository's commit comes while a failing one's is being judged.
func TestFailingRepositoriesGetNoOtherRefused(t *testing.T) {
	for _, sound := range []wal.Repo{"many/sound", "other/sound"} {
		for _, how := range []failure{silent, erring, overQuota} {
			inOutageScene(t, "", doorRow{}, func(s *outageScene) {
				s.do(s.other, "PUT", apiOf(sound), "")
				repos := s.withRepos(4)
				s.driver.suffer(storePart{"data/many/n", true}.failing(how))
				s.commitTo(repos[0])
				for _, repo := range repos[1:] {
					var failing sync.WaitGroup
					failing.Go(func() {
						_, _ = s.try(s.tested, "POST", apiOf(repo)+"/commits", adding(wal.NewNonce().String()))
					})
					time.Sleep(time.Millisecond)
					if end, took := s.commitTo(sound); end != succeeded || took > time.Second {
						s.Errorf("while others' writes are %s, a commit to %s %s after %v", how, sound, end, took)
					}
					failing.Wait()
				}
			})
		}
	}
}

func TestOwnerWhoseKeysFailHasOneUnknownOutcome(t *testing.T) {
	inOutageScene(t, "", doorRow{}, func(s *outageScene) {
		s.do(s.other, "PUT", apiOf("other/sound"), "")
		repos := s.withRepos(3)
		s.driver.suffer(storePart{"data/many/", true}.failing(silent))
		for i, want := range []ending{unknown, refused, refused} {
			if end, took := s.commitTo(repos[i]); end != want {
				s.Errorf("commit %d %s after %v; want %s", i, end, took, want)
			}
			if end, took := s.commitTo("other/sound"); end != succeeded {
				s.Errorf("another owner's commit %s after %v", end, took)
			}
		}
	})
}

func TestUnknownOutcomeDrawsFewTrialWritesFromASlowStore(t *testing.T) {
	for latency, most := range map[time.Duration]int{0: 12, 250 * time.Millisecond: 2} {
		inOutageScene(t, "", doorRow{}, func(s *outageScene) {
			s.do(s.other, "PUT", apiOf("other/sound"), "")
			s.tested.server.replicas.DoubtWritable("many/n0", time.Now())
			var trials atomic.Int64
			s.driver.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Put && strings.Contains(call.Key, "/stopped/") {
					trials.Add(1)
					time.Sleep(latency)
				}
				return apply()
			})
			if end, _ := s.commitTo("other/sound"); end != succeeded || trials.Load() == 0 || int(trials.Load()) > most {
				s.Errorf("with writes of %v, a commit %s after %d trials; want 1 to %d", latency, end, trials.Load(), most)
			}
		})
	}
}
