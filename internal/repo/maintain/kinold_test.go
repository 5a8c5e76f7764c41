package maintain

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	kinProgram = flag.String("kin.program", "", "an old kedge, with which TestWriteOldBeginnings writes testdata")
	kinFormat  = flag.Uint64("kin.format", 4, "its format")
	kinAddress = flag.String("kin.address", "127.0.0.1:9700", "where it listens")
)

// oldBeginnings is how many buckets testdata has of each format.
const oldBeginnings = 4

func oldArchive(format uint64) string { return fmt.Sprintf("testdata/format%d.zip", format) }

// An oldProgram takes a saga's first steps. Without a token it has taken them already, and only repeats its answers.
type oldProgram struct {
	token string
	// Deletions has their positions, in order.
	Deletions []wal.Position
	Ended     time.Time
}

func (p *oldProgram) send(method, path, contentType, body string) []byte {
	if p.token == "" {
		return nil
	}
	request := must(http.NewRequest(method, "http://"+*kinAddress+path, strings.NewReader(body)))
	request.Header = http.Header{"Authorization": {"Bearer " + p.token}, "Content-Type": {contentType}}
	request.Close = true
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	answer := must(io.ReadAll(response.Body))
	if response.StatusCode >= http.StatusMultipleChoices || bytes.Contains(answer, []byte("ng refs/")) {
		panic(path + ": " + string(answer))
	}
	return answer
}

func (p *oldProgram) push(name wal.Repo, branch string, from, to git.ID, objects []object) {
	line := fmt.Sprintf("%v %v refs/heads/%s\x00report-status", hashtest.Hash.Hex(from), hashtest.Hash.Hex(to), branch)
	body := fmt.Sprintf("%04x%s0000", len(line)+4, line)
	if len(objects) > 0 {
		body += string(packOf(objects))
	}
	p.send("POST", "/"+string(name)+".git/git-receive-pack", "application/x-git-receive-pack-request", body)
}

func (p *oldProgram) derive(from *self, name wal.Repo) {
	path, body := "/forks", fmt.Sprintf(`{"name": %q}`, name)
	if from.deleted != 0 {
		path, body = "/undelete", fmt.Sprintf(`{"name": %q, "deletion": %d}`, name, from.deleted)
	}
	p.send("POST", "/api/v1/repos/"+string(from.name)+path, "application/json", body)
}

func (p *oldProgram) delete(name wal.Repo, nth int) wal.Position {
	var logged struct{ Position wal.Position }
	if answer := p.send("DELETE", "/api/v1/repos/"+string(name), "application/json", ""); answer != nil {
		must(0, json.Unmarshal(answer, &logged))
		p.Deletions = append(p.Deletions, logged.Position)
	}
	return p.Deletions[nth]
}

// prologue takes the same steps whenever it has the same format and number.
func (g *saga) prologue(p *oldProgram, format, n uint64) {
	defer func(dice *rand.Rand) { g.dice, g.old = dice, nil }(g.dice)
	g.dice, g.old = rand.New(rand.NewPCG(format, n)), p
	deletions := 0
	for range 30 {
		name := pick(g, sagaNames)
		before := g.last[name]
		switch r, roll := g.living(name), g.dice.IntN(100); {
		case len(g.selves) == 0 || (r != nil && roll < 65) || roll < 10:
			g.commit(name)
		case r != nil:
			r.deleted, r.deletedAt = p.delete(name, deletions), time.Now()
			r.deletedByFormat4 = format == 4
			deletions++
		default:
			g.derive(pick(g, g.selves), name)
		}
		if now := g.last[name]; now != before {
			forgetPasts(format, before, now)
		}
	}
}

// A forebear is a self that was forked or undeleted.
type forebear struct {
	*self
	isUndeleted bool
}

// remember returns the forebears of a fork or an undelete of the self. An old program's undelete forgot all earlier undeletes.
func (r *self) remember(isOld bool) []forebear {
	kept := slices.DeleteFunc(slices.Clone(r.remembered), func(f forebear) bool { return isOld && r.deleted != 0 && f.isUndeleted })
	return append([]forebear{{r, r.deleted != 0}}, kept...)
}

// isShownToBeKinOf reports whether the self is, or remembers, one that another remembers having been.
func (r *self) isShownToBeKinOf(other *self) bool {
	for _, was := range append([]forebear{{other, true}}, other.remembered...) {
		if !was.isUndeleted {
			break
		}
		if r == was.self || slices.ContainsFunc(r.remembered, func(f forebear) bool { return f.self == was.self }) {
			return true
		}
	}
	return false
}

// forgetPasts drops the history that an old program did not keep when a name got its next repository.
func forgetPasts(format uint64, before, now *self) {
	isRenamedOntoUsed := before != nil && now.earlier != nil && now.earlier.name != now.name
	if format == 4 || isRenamedOntoUsed {
		now.past = nil
	}
}

func (g *saga) beginOnOld(format, n uint64) {
	hashtest.NeedSHA1(g.T)
	archive := must(zip.OpenReader(oldArchive(format)))
	defer archive.Close()
	var p oldProgram
	must(0, json.Unmarshal(must(fs.ReadFile(archive, fmt.Sprint(n, ".json"))), &p))
	time.Sleep(time.Until(p.Ended))
	for _, f := range archive.File {
		if key, ok := strings.CutPrefix(f.Name, fmt.Sprint(n, "/")); ok && !f.FileInfo().IsDir() {
			must(bucket.Write(g.Context(), g.bucket, must(url.PathUnescape(key)), must(fs.ReadFile(archive, f.Name))))
		}
	}
	g.prologue(&p, format, n)
}

// Format 4 is 5935a5c, and format 5 is 21e623d.
func TestWriteOldBeginnings(t *testing.T) {
	if *kinProgram == "" {
		t.Skip("needs -kin.program")
	}
	t.Setenv("KEDGE_SECRET", "a secret that only these test buckets have")
	dir := t.TempDir()
	for n := range uint64(oldBeginnings) {
		writeOldBeginning(t, filepath.Join(dir, fmt.Sprint(n)), n)
	}
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	must(0, archive.AddFS(os.DirFS(dir)))
	must(0, archive.Close())
	must(0, os.WriteFile(oldArchive(*kinFormat), data.Bytes(), 0o600))
}

func writeOldBeginning(t *testing.T, dir string, n uint64) {
	token := must(exec.Command(*kinProgram, "token", "--subject", "tester", "--repo", "*", "--access", "admin").Output())
	server := exec.CommandContext(t.Context(), *kinProgram, "serve", "--dev", "--listen", *kinAddress,
		"--cache", t.TempDir(), "--bucket", "file://"+dir, "--retain", testRetain.String())
	must(0, server.Start())
	for range 600 {
		if ready, err := http.Get("http://" + *kinAddress + "/readyz"); err == nil && ready.Body.Close() == nil && ready.StatusCode == http.StatusOK {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	p := &oldProgram{token: strings.TrimSpace(string(token))}
	newSaga(&world{T: t}, 0).prologue(p, *kinFormat, n)
	must(0, server.Process.Kill())
	_ = server.Wait()
	p.Ended = time.Now()
	must(0, os.RemoveAll(filepath.Join(dir, ".kedge")))
	must(0, os.WriteFile(dir+".json", must(json.Marshal(p)), 0o600))
}
