package pack_test

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
)

// A lastCharge remembers what a request was last told to expect.
type lastCharge struct {
	cost.Free
	work, memory int64
}

func (c *lastCharge) Work(bytes int64) error {
	c.work = bytes
	return nil
}

func (c *lastCharge) Reserve(_ string, bytes int64) error {
	c.memory = bytes
	return nil
}

func TestACommitIsChargedByItsSize(t *testing.T) {
	origin := gittest.New(t)
	tip := origin.Commit(map[string]string{"file": "text"}).String()
	for _, lines := range []int{20_000, 30_000} {
		var message []byte
		for i := range lines {
			message = fmt.Appendln(message, "line", i)
		}
		tip = strings.TrimSpace(string(origin.Pipe(message, "commit-tree", "-p", tip, tip+"^{tree}")))
	}
	file, forms := gittest.Push(t, pack.NewSet(nil), origin.Pack(tip)).Files()[0], map[bool]int{}
	for o, err := range file.All() {
		if err != nil {
			t.Fatal(err)
		}
		if o.Type != git.TypeCommit || o.Level == 1 {
			continue
		}
		var charged lastCharge
		body, err := pack.NewSet(nil, file).Metered(&charged).Body(o)
		if size := int64(len(body)); err != nil || charged.work != size || charged.memory < size {
			t.Errorf("a commit of %d bytes at depth %d was charged %+v, with the error %v", size, o.Depth, charged, err)
		}
		forms[o.Depth > 0]++
	}
	if len(forms) != 2 {
		t.Errorf("want a whole commit and a delta, and got %v", forms)
	}
}
