package loss_test

import (
	"path"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

func TestLossOfASharedFileNamesNoAncestorToAForksClients(t *testing.T) {
	key := repo.NewKey(0, wal.KindPack)
	own := &loss.Error{Repo: repo, Link: bucket.Link{Key: key}}
	if told := own.ForClient(); !strings.Contains(told, key) {
		t.Errorf("the owner's client is told %q, want the whole key", told)
	}
	shared := &loss.Error{Repo: "ann/fork", Link: own.Link}
	told := shared.ForClient()
	if strings.Contains(told, string(repo)) || !strings.Contains(told, path.Base(key)) || !strings.Contains(told, "kedge repair ann/fork") {
		t.Errorf("the fork's client is told %q, want the file and the fork's repair, but not %s", told, repo)
	}
	if logged := shared.Error(); !strings.Contains(logged, key) {
		t.Errorf("the log has %q, want the whole key", logged)
	}
}
