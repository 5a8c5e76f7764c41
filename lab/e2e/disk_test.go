package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
)

func restartWiped(c *cluster) {
	for _, s := range c.Servers {
		s.Kill()
		s.Wipe()
	}
	for _, s := range c.Servers {
		s.Start()
	}
}

// allFiles returns the size of each file in a server's cache.
func allFiles(s *server) map[string]int64 {
	sizes := map[string]int64{}
	filepath.WalkDir(s.Cache, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

// cachedFiles leaves out the server's one note of the age counter, which is of no repository and never grows.
func cachedFiles(s *server) map[string]int64 {
	sizes := allFiles(s)
	for path, size := range sizes {
		if strings.HasPrefix(filepath.Base(path), "seen-") && size <= 512 {
			delete(sizes, path)
			break
		}
	}
	return sizes
}

// seedOnDisk pushes a repository that is too large to be kept in memory alone.
func seedOnDisk(t *testing.T, c *cluster, name string) *repo {
	t.Helper()
	r, remote := c.Init(t), c.Servers[0].Remote(name)
	r.Grow(3, 400, 100)
	r.Git("reset", "--hard")
	r.Commit(files{"large": noise(3 << 20)})
	r.Git("push", "--mirror", remote)
	checkSame(t, c, r, remote)
	return r
}

func TestKillAllAndWipe(t *testing.T) {
	c := start(t, config{Servers: 3})
	ann := seedOnDisk(t, c, "acme/web")
	for range 2 {
		moveMain(t, c, ann, "acme/web", 100)
		pushThroughEach(t, c, ann, "acme/web", 300<<10)
		restartWiped(c)
		for _, s := range c.Servers {
			checkSame(t, c, ann, s.Remote("acme/web"))
		}
	}
}

func TestOldCache(t *testing.T) {
	c := start(t, config{Servers: 2})
	ann, s := seedOnDisk(t, c, "acme/web"), c.Servers[0]
	s.Stop()
	ann.Git("reset", "--hard", "main~20")
	ann.Commit(files{"later": noise(1 << 20)})
	ann.Git("push", "--force", c.Servers[1].Remote("acme/web"), "main")
	s.Start()
	checkSame(t, c, ann, s.Remote("acme/web"))
}

var damages = map[string]func(file *os.File, size int64){
	"first byte": func(f *os.File, _ int64) { f.WriteAt([]byte{0xff}, 20) },
	"late byte":  func(f *os.File, size int64) { f.WriteAt([]byte("damage"), size*2/3) },
	"zeroed":     func(f *os.File, size int64) { f.WriteAt(make([]byte, size), 0) },
	"halved":     func(f *os.File, size int64) { f.Truncate(size / 2) },
	"emptied":    func(f *os.File, _ int64) { f.Truncate(0) },
	"removed":    func(f *os.File, _ int64) { os.RemoveAll(filepath.Dir(filepath.Dir(f.Name()))) },
}

func damageCache(s *server, damage func(*os.File, int64)) {
	for path, size := range allFiles(s) {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			damage(file, size)
			file.Close()
		}
	}
}

func TestDamagedCache(t *testing.T) {
	t.Parallel()
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{})
			ann, s := seedOnDisk(t, c, "acme/web"), c.Servers[0]
			remote := s.Remote("acme/web")

			s.Kill()
			damageCache(s, damage)
			s.Start()
			checkSame(t, c, ann, remote)
			if len(cachedFiles(s)) == 0 {
				t.Fatal("there is no file to damage")
			}

			// Damage that is found in the middle of an answer is repaired without failing it.
			damageCache(s, damage)
			checkSame(t, c, ann, remote)

			damageCache(s, damage)
			checkSame(t, c, ann, c.Add().Remote("acme/web"))
			large, _ := os.ReadFile(filepath.Join(ann.Dir, "large"))
			ann.Commit(files{"large": string(large) + "a thin push"})
			ann.Git("push", remote, "main")
			ann.Commit(files{"other": noise(2 << 20)})
			ann.Git("push", remote, "main")
			checkSame(t, c, ann, c.Servers[1].Remote("acme/web"))
		})
	}
}

func TestDamageAheadOfARunningClone(t *testing.T) {
	c := start(t, config{})
	s, content := c.Servers[0], files{}
	for i := range 48 { // Far more than the sockets hold.
		content[fmt.Sprint(i)] = noise(1 << 20)
	}
	ann := seed(t, c, s.Remote("acme/web"), content)
	response := beginClone(t, s, c.Token, "acme/web", ann.ID("main")).headers()
	damageCache(s, damages["late byte"])

	var pack bytes.Buffer
	for rest := readAll(t, response); len(rest) > len(wire.Flush); {
		size, _ := strconv.ParseInt(rest[:4], 16, 0)
		if rest[4] == 1 { // The band of data.
			pack.WriteString(rest[5:size])
		}
		rest = rest[size:]
	}
	clone := c.Init(t)
	if _, err := clone.Try(pack.Bytes(), "index-pack", "--stdin", "--strict"); err != nil {
		t.Fatal(err)
	}
	clone.Git("rev-list", "--objects", ann.ID("main").String())
	if s.Metric("kedge_replica_repairs_total") == 0 {
		t.Error("the clone did not meet the damage")
	}
}

func TestLargePushOnADamagedBase(t *testing.T) {
	c := start(t, config{})
	ann, s := seedOnDisk(t, c, "acme/web"), c.Servers[0]
	damageCache(s, damages["zeroed"])
	ann.Commit(files{"other": noise(2 << 20)})
	// A bare post, since a listing might get the damage repaired first.
	checkSays(t, postPush(s, c.Token, "acme/web", pushBody(ann.Pack("main", "^main~"),
		fmt.Sprint(ann.ID("main~"), " ", ann.ID("main"), " refs/heads/main"))), "ok refs/heads/main")
	checkSame(t, c, ann, s.Remote("acme/web"))
}

func TestFullCache(t *testing.T) {
	const limitBytes = 8 << 20
	c := start(t, config{Flags: []string{fmt.Sprint("--cache-limit=", limitBytes)}})
	s, repos := c.Servers[0], map[string]*repo{}
	for n, size := range []int{3 << 20, 3 << 20, 3 << 20, 3 << 20, 2 * limitBytes} {
		name := fmt.Sprint("acme/web", n)
		repos[name] = seed(t, c, s.Remote(name), files{"a": noise(size)})
	}
	used := func() (total int64) {
		for path := range allFiles(s) {
			// An evicted block leaves a hole, which takes no room.
			var stat syscall.Stat_t
			if syscall.Stat(path, &stat) == nil {
				total += stat.Blocks * 512
			}
		}
		return total
	}
	for name, r := range repos {
		checkSame(t, c, r, s.Remote(name))
		if total := used(); total > limitBytes {
			t.Errorf("the cache has %d bytes", total)
		}
	}
}

func TestIdleReplicaLeavesNothing(t *testing.T) {
	long.Test(t)
	c := start(t, config{Servers: 2, Flags: []string{"--idle-after=2s"}})
	ann := seedOnDisk(t, c, "acme/web")
	pushThroughEach(t, c, ann, "acme/web", 1<<20)
	c.Clone(t, "--depth=1", c.Servers[0].Remote("acme/web"))
	for _, s := range c.Servers {
		testcluster.Eventually(t, s.Name+" holds nothing", func() bool {
			return len(cachedFiles(s)) == 0 && s.Metric("kedge_replicas")+s.Metric("kedge_replica_heap_bytes")+s.Metric("kedge_cache_bytes") == 0
		})
	}
	checkSame(t, c, ann, c.Servers[0].Remote("acme/web"))
}

func TestTemporaryFilesCountTowardTheCacheLimit(t *testing.T) {
	// Of this, memos have an eighth and replicas are sure of a quarter.
	const limitBytes, roomBytes = 160 << 20, 100 << 20
	c := start(t, config{Flags: []string{fmt.Sprint("--cache-limit=", limitBytes)}})
	s := c.Servers[0]
	checkSays(t, s.Log(), "--max-push-bytes allows pushes that --cache-limit may have no room for")
	object := "/acme/web.git/info/lfs/objects/" + strings.Repeat("0", 64)
	_, answer := s.Do(http.MethodPut, object, c.Token, strings.NewReader(strings.Repeat("x", roomBytes-1<<20)))
	checkSays(t, answer, "the bytes that arrived have the SHA-256")
	_, answer = s.Do(http.MethodPut, object, c.Token, strings.NewReader(strings.Repeat("x", roomBytes+1<<20)))
	checkSays(t, answer, "raise --cache-limit")
}

// Only the primary makes the snapshot pack and the filters, and another server reads them.
func TestDamagedSnapshotPackAndFilters(t *testing.T) {
	c := start(t, config{})
	ann := c.Init(t)
	ann.Grow(1, 600, 300)
	ann.Git("push", c.Servers[0].Remote("acme/web"), "main")
	for _, command := range []string{"gc", "verify"} {
		_, lines := c.Servers[0].Do("POST", "/api/v1/repos/acme/web/"+command, c.Token, nil)
		checkSays(t, lines, `"report"`)
	}
	s := c.Add()
	check := func(when string) {
		clone := c.Clone(t, "--depth=1", s.Remote("acme/web"))
		clone.Git("fsck", "--strict")
		_, page := s.Do("GET", "/api/v1/repos/acme/web/commits?path=src/d1/e1", c.Token, nil)
		if got, want := strconv.Itoa(strings.Count(page, `"message"`)), ann.Git("rev-list", "--count", "main", "--", "src/d1/e1"); got != want {
			t.Errorf("%s: the history has %s commits, want %s", when, got, want)
		}
	}
	check("at first")
	for name, damage := range damages {
		if name == "removed" {
			continue // It leaves nothing to damage, so it comes last.
		}
		repairs := s.Metric("kedge_replica_repairs_total")
		damageCache(s, damage)
		check(name)
		if name == "zeroed" && s.Metric("kedge_replica_repairs_total") == repairs {
			t.Errorf("%s: no read met the damage", name)
		}
	}
	damageCache(s, damages["removed"])
	check("removed")
}

func TestDamagedCommitGraph(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	ann := c.Init(t)
	ann.Grow(1, 100, 10_000) // Enough for the pack and its graph to be kept on disk.
	ann.Git("push", c.Servers[0].Remote("acme/web"), "main")
	_, lines := c.Servers[0].Do("POST", "/api/v1/repos/acme/web/gc", c.Token, nil)
	checkSays(t, lines, `"report"`)
	s := c.Servers[0]
	clone := func() { c.Clone(t, "--bare", s.Remote("acme/web")) } // Git checks that it is whole.
	clone()
	for _, name := range []string{"zeroed", "halved"} {
		damaged := 0
		damageCache(s, func(file *os.File, size int64) {
			if strings.Contains(file.Name(), ".pack") {
				damaged++
				damages[name](file, size)
			}
		})
		repairs := s.Metric("kedge_replica_repairs_total")
		clone()
		if damaged == 0 || s.Metric("kedge_replica_repairs_total") == repairs {
			t.Errorf("%s: %d files were damaged, and no read met the damage", name, damaged)
		}
	}
}
