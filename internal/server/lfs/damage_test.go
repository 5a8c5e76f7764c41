package lfs_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// wanted reports whether a client that pushes content is told to send it.
func wanted(t *testing.T, s *testcluster.Server, token, repo, content string) bool {
	t.Helper()
	status, body := s.Do("POST", "/"+repo+".git/info/lfs/objects/batch", token, batchOf("upload", content), "Content-Type", mediaType)
	if status != http.StatusOK || strings.Contains(body, "error") {
		t.Fatalf("batch: %d %s", status, body)
	}
	return strings.Contains(body, "actions")
}

// damage replaces the bucket's bytes of an object.
func damage(t *testing.T, c *testcluster.Cluster, content, with string) {
	t.Helper()
	b := buckettest.Open(t, c.Bucket, "bad")
	keys, err := b.List(t.Context(), wal.DataPrefix, "", 1000)
	for _, o := range keys {
		if strings.Contains(o.Key, oidOf(content)) && o.Size > 0 {
			if _, err = bucket.Write(t.Context(), b, o.Key, []byte(with)); err == nil {
				return
			}
		}
	}
	t.Fatal("the object was not damaged:", err)
}

func TestUploadThatTheDiskDamagesStoresNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := c.Servers[0]
	for _, content := range []string{noise(1, 2<<20), noise(2, bucket.PartBytes+1<<20)} {
		putDamaged := func() {
			body, sender := io.Pipe()
			answered := make(chan string)
			go func() {
				_, answer := s.Do("PUT", pathOf("acme/web", content), c.Token, body)
				answered <- answer
			}()
			_, _ = io.WriteString(sender, content)
			testcluster.Eventually(t, "the upload is on the disk", func() bool { return scratchtest.Flip(t, s.Cache, 1<<20) })
			_ = sender.Close()
			if answer := <-answered; !strings.Contains(answer, "disk damaged") {
				t.Errorf("the answer is %q", answer)
			}
		}
		putDamaged()
		get(t, s, c.Token, "acme/web", content, http.StatusNotFound)
		put(t, s, c.Token, "acme/web", content, http.StatusOK)
		putDamaged()
		s.Do("PUT", pathOf("acme/web", content), c.Token, strings.NewReader("x"+content[1:]))
		get(t, s, c.Token, "acme/web", content, http.StatusOK)
	}
}

// Records that end with their own CRC all have the same CRC of that kind, and a client chooses the kind.
func TestUploadWithAPageOfAnotherFilesRecordsStoresNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	for i, polynomial := range []uint32{crc32.IEEE, crc32.Castagnoli} {
		s := c.Servers[i] // The last upload's file may still be open on the other.
		records := func(seed byte, size int) []byte {
			record := []byte(noise(seed, 508))
			return bytes.Repeat(binary.LittleEndian.AppendUint32(record, crc32.Checksum(record, crc32.MakeTable(polynomial))), size/512)
		}
		content := string(records(1, 2<<20))
		body, sender := io.Pipe()
		answered := make(chan string)
		go func() {
			status, answer := s.Do("PUT", pathOf("acme/web", content), c.Token, body)
			answered <- fmt.Sprint(status, " ", answer)
		}()
		_, _ = io.WriteString(sender, content)
		testcluster.Eventually(t, "the upload is on the disk", func() bool { return scratchtest.Replace(t, s.Cache, 1<<20, records(2, 4096)) })
		_ = sender.Close()
		if answer := <-answered; !strings.Contains(answer, "disk damaged") {
			t.Fatalf("with the polynomial %x, the answer is %q", polynomial, answer)
		}
		get(t, s, c.Token, "acme/web", content, http.StatusNotFound)
	}
}

func TestDamagedObjectIsNeverServedWhole(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, small, large := c.Servers[0], noise(1, 100), noise(2, 9<<20)
	for _, content := range []string{small, large} {
		put(t, s, c.Token, "acme/web", content, http.StatusOK)
		damage(t, c, content, "bad"+content[3:])
	}
	get(t, s, c.Token, "acme/web", small, http.StatusInternalServerError)

	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+pathOf("acme/web", large), nil)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if n, err := io.Copy(io.Discard, answer.Body); err == nil {
		t.Errorf("all %d bytes came", n)
	}
	if status, body := s.Do("GET", pathOf("acme/web", large), c.Token, nil, "Range", "bytes=8388608-"); !strings.Contains(body, "git lfs push") {
		t.Errorf("a client that resumes gets %d %.80q", status, body)
	}

	// The marks are what tell of objects that are too large for a push to check.
	collectUntil(t, c, "acme/web", 4)
	put(t, s, c.Token, "acme/web", large, http.StatusOK)
	collectUntil(t, c, "acme/web", 3)
	if wanted(t, s, c.Token, "acme/web", large) {
		t.Error("a repaired object is wanted again")
	}
}

// Git LFS prunes an object once a batch has offered it.
func TestBatchOffersNoObjectThatIsKnownToBeDamaged(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, content := c.Servers[0], noise(1, 100)
	ask := func() string {
		object := fmt.Sprintf(`{"oid": "%x", "size": %d}`, sha256.Sum256([]byte(content)), len(content))
		question := `{"operation": "download", "objects": [` + object + "," + object + "]}"
		_, answer := s.Do("POST", "/acme/web.git/info/lfs/objects/batch", c.Token, strings.NewReader(question), "Content-Type", "application/vnd.git-lfs+json")
		return answer
	}
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	damage(t, c, content, "bad"+content[3:])
	get(t, s, c.Token, "acme/web", content, http.StatusInternalServerError)
	if answer := ask(); strings.Contains(answer, "href") || !strings.Contains(answer, "git lfs push") {
		t.Errorf("want advice and no link, got %s", answer)
	}
	damage(t, c, content, content) // The bytes are right again, and the mark is still there.
	if answer := ask(); strings.Count(answer, "href") != 2 {
		t.Errorf("want links to the mended object, got %s", answer)
	}
}

func TestStockClientRepairsDamagedObjects(t *testing.T) {
	installed.Need(t, "git-lfs")
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, changed, cut := c.Servers[0], noise(1, 1000), noise(2, 1000)
	work := c.Init(t)
	work.Git("lfs", "install", "--local")
	work.Git("lfs", "track", "*.bin")
	work.Commit(map[string]string{"changed.bin": changed, "cut.bin": cut})
	work.Git("push", s.Remote("acme/web"), "main")
	for _, fork := range []string{"ann/web", "bob/web"} {
		admin(t, c, "repo", "fork", "acme/web", fork)
	}
	damage(t, c, changed, noise(3, 1000))
	damage(t, c, cut, cut[:500])

	// A push to a fork repairs that fork, and one to the parent repairs them all.
	for _, step := range [][2]string{{"ann/web", "ann/web"}, {"acme/web", "bob/web"}} {
		pushed, repaired := step[0], step[1]
		if _, err := c.Kedge("verify", repaired, "--server", s.URL, "--token", c.Token); err == nil {
			t.Errorf("verify finds no damage in %s", repaired)
		}
		work.Git("config", "remote.origin.url", s.Remote(pushed))
		_, said := s.Do("GET", pathOf(repaired, changed), c.Token, nil)
		advice := regexp.MustCompile(`git (lfs [\w -]+)`).FindStringSubmatch(said)
		if advice == nil {
			t.Fatalf("want advice, got %.200q", said)
		}
		work.Git(strings.Fields(advice[1])...)
		get(t, s, c.Token, repaired, changed, http.StatusOK)
		get(t, s, c.Token, repaired, cut, http.StatusOK)
		admin(t, c, "verify", repaired)
	}
}

func TestObjectThatIsUploadedTwiceIsNotTakenForALostOne(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	work.Commit(map[string]string{"model": pointerTo("kept on another server")})
	work.Git("push", s.Remote("acme/web"), "main")
	for range 2 {
		put(t, s, c.Token, "acme/web", "twice", http.StatusOK)
	}
	admin(t, c, "verify", "acme/web")
}

func TestVerifyPassesOnceManyLostObjectsAreUploadedAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work, b := c.Servers[0], c.Init(t), buckettest.Open(t, c.Bucket, "bad")
	work.Commit(map[string]string{"model": pointerTo("model 0"), "elsewhere": pointerTo("kept on another server")})
	work.Git("push", s.Remote("acme/web"), "main")
	const lost = 35
	for i := range lost {
		put(t, s, c.Token, "acme/web", fmt.Sprint("model ", i), http.StatusOK)
	}
	objects, err := bucket.ListAll(t.Context(), b, "data/acme/web/lfs/")
	for _, o := range objects {
		err = errors.Join(err, b.Delete(t.Context(), o.Key))
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Kedge("verify", "acme/web", "--server", s.URL, "--token", c.Token); err == nil {
		t.Error("verify has passed the loss")
	}
	if n := s.Metric("kedge_maintain_damage_found_total"); n != 1 {
		t.Errorf("the alert's counter is %v; want 1", n)
	}
	put(t, s, c.Token, "acme/web", "model 0", http.StatusOK) // Nothing points to the others.
	admin(t, c, "verify", "acme/web")
}

// A write between the committer's two looks at a file holds up its whole record, and so other clients' pushes.
func TestUploadOfAWholeObjectDoesNotWriteItAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, b, content := c.Servers[0], buckettest.Open(t, c.Bucket, "reader"), noise(1, 1000)
	upload := func() bucket.Tag {
		put(t, s, c.Token, "acme/web", content, http.StatusOK)
		get(t, s, c.Token, "acme/web", content, http.StatusOK)
		stored, err := bucket.ListAll(t.Context(), b, "data/acme/web/lfs/")
		i := slices.IndexFunc(stored, func(o bucket.Info) bool { return o.Size > 0 })
		if err != nil || i < 0 {
			t.Fatal(cmp.Or(err, bucket.ErrNotFound))
		}
		var tag bucket.Tag
		err = bucket.Look(t.Context(), b, stored[i].Key, bucket.TagInto(&tag))
		if err != nil {
			t.Fatal(err)
		}
		return tag
	}
	first := upload()
	// An attempt at the first write may land late, so one upload in several must leave the tag alone.
	for i, next := 0, upload(); next != first; i++ {
		if i == 3 {
			t.Fatal("each upload writes the object again")
		}
		first, next = next, upload()
	}
	for _, with := range []string{noise(2, 1000), content[:500], content + "more"} {
		damage(t, c, content, with) // No reader has marked it.
		upload()
	}
}

func TestNoPartOfADamagedObjectIsServed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	const file, size = "/api/v1/repos/acme/web/files/f?lfs", 3 << 20
	content := "first\n" + noise(1, size-6)
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	work.Commit(map[string]string{".gitattributes": "f filter=lfs\n", "f": pointerTo(content)})
	work.Git("push", "--no-verify", s.Remote("acme/web"), "main")
	for _, part := range []struct {
		path, asked string
		from, to    int
	}{
		{file, "bytes=0-9", 0, 10},
		{file, "bytes=1500000-1500009", 1500000, 1500010},
		{file, "bytes=1048576-2097151", 1 << 20, 2 << 20},
		{file, "bytes=-1", size - 1, size},
		{file + "&lines=1", "", 0, 6},
		{pathOf("acme/web", content), "bytes=1500000-", 1500000, size},
	} {
		read := func() (_ string, whole bool) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+part.path, nil)
			request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "Range": {part.asked}}
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer answer.Body.Close()
			body, err := io.ReadAll(answer.Body)
			return string(body), err == nil && answer.StatusCode/100 == 2
		}
		// The second time, the server has seen the object sound.
		for round := range 2 {
			damage(t, c, content, content[:part.from]+string([]byte{^content[part.from]})+content[part.from+1:])
			if _, whole := read(); whole {
				t.Errorf("%+v, round %d: damaged bytes were served", part, round)
			}
			damage(t, c, content, content)
			if got, whole := read(); !whole || got != content[part.from:part.to] {
				t.Errorf("%+v, round %d: the mended object gives %.80q", part, round, got)
			}
		}
	}
}
