package browse

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func TestLaterPagesDoNotFindRenamesAgain(t *testing.T) {
	const files = 40
	repo, before, after := gittest.New(t), map[string]string{}, map[string]string{}
	for i := range files {
		text := strings.Repeat(fmt.Sprintln("the file", i), 500)
		before[fmt.Sprint("old/\xff", i)] = text
		after[fmt.Sprint("new/", i)] = text + "and more\n"
	}
	repo.Commit(before)
	repo.Git("rm", "-qr", "old")
	repo.Commit(after)
	objects, q := repo.Set(), DiffQuery{From: repo.ID("main~^{tree}"), To: repo.ID("main^{tree}"), Renames: true, Limit: 1}
	now := &replica.Snapshot{State: wal.NewState("acme/web")}
	now.ObjectHash = hashtest.Hash
	page := func() (d Diff, readBytes int64) {
		d, err := (&Repository{Now: now, ctx: t.Context(), objects: objects.Counting(&readBytes)}).Diff(q)
		if err != nil || len(d.Changes) != 1 || d.Changes[0].Status() != "renamed" {
			t.Fatalf("got %+v, %v; want one rename", d, err)
		}
		return d, readBytes
	}
	first, firstBytes := page()
	if again, _ := page(); !reflect.DeepEqual(again, first) {
		t.Errorf("the page was %+v, and is now %+v", first, again)
	}
	q.After = first.Changes[0].Path
	if _, laterBytes := page(); laterBytes > 4*firstBytes/files {
		t.Errorf("the second page read %d bytes, and the first %d; want about one file's share", laterBytes, firstBytes)
	}
}
