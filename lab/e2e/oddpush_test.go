package e2e

import (
	"bytes"
	"net/http"
	"os"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
)

func TestOddPacksAreTakenAsByStockGit(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := c.Init(t)
	tip := r.Commit(files{"f": "1"})
	whole := r.Pack("main")
	third := bytes.Clone(whole[:len(whole)-hashtest.Hash.Size()])
	third[7] = 3
	bare := r.Git("commit-tree", "-m", "nothing", r.Git("hash-object", "-t", "tree", os.DevNull))
	for name, odd := range map[string]struct {
		tip  string
		pack []byte
	}{
		"version-3":     {tip.String(), hashtest.WithTrailer(third)},
		"bytes-after":   {tip.String(), append(bytes.Clone(whole), "more"...)},
		"twice":         {tip.String(), bytes.Repeat(whole, 2)},
		"no-empty-tree": {bare, r.Pipe([]byte(bare+"\n"), "pack-objects", "-q", "--stdout")},
	} {
		command := pktline.Appendf(nil, "%s %s refs/heads/main\x00report-status object-format=%v", zero, odd.tip, hashtest.Hash)
		body := append(append(command, pktline.Flush...), odd.pack...)
		stock := c.Init(t)
		stock.Git("config", "receive.denyCurrentBranch", "ignore")
		answer, err := stock.Try(body, "receive-pack", "--stateless-rpc", ".")
		if !strings.Contains(string(answer), "ok refs/heads/main") {
			t.Errorf("%s: stock Git says %q, %v", name, answer, err)
		}
		checkSays(t, postPush(s, c.Token, "acme/"+name, body), "ok refs/heads/main")
		clone := c.Clone(t, s.Remote("acme/"+name))
		clone.Git("fsck", "--strict")
		if got := clone.Git("rev-parse", "HEAD"); got != odd.tip {
			t.Errorf("%s: the clone is at %s", name, got)
		}
		administer(t, c, "repo", "gc", "acme/"+name)
		administer(t, c, "verify", "acme/"+name)
	}
}

func TestSpaceAfterAWantedIDIsIgnoredAsByStockGit(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	body := pktline.Appendf(pktline.Append(nil, "command=fetch\n"), "object-format=%v\n", hashtest.Hash)
	body = pktline.Appendf(append(body, "0001"...), "want %v \n", r.ID("main"))
	body = append(pktline.Append(body, "done\n"), pktline.Flush...)
	_, answer := s.Do(http.MethodPost, "/acme/web.git/git-upload-pack", c.Token, bytes.NewReader(body),
		"Content-Type", "application/x-git-upload-pack-request", "Git-Protocol", "version=2")
	checkSays(t, answer, "PACK")
	r.Env = append(r.Env, "GIT_PROTOCOL=version=2")
	if stock, err := r.Try(body, "upload-pack", "--stateless-rpc", "."); !strings.Contains(string(stock), "PACK") {
		t.Errorf("stock Git says %q, %v", stock, err)
	}
}
