package api

import (
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
)

func TestBodyOfTinyValuesIsRefusedUnparsed(t *testing.T) {
	_, admins := start(t, 1)
	root := admins[0]
	root.create()
	root.fails("too_large", "POST "+web+"/commits", `{"files": [`+strings.Repeat("{},", 5<<20)+`{}]}`)
	root.commit("main", "table.csv", strings.Repeat(`",\`, maxValues+1))
}

func TestPageOfEventsIsBoundedInBytes(t *testing.T) {
	_, admins := start(t, 1)
	root := admins[0]
	main := root.create()
	options := strings.Repeat(fmt.Sprintf("%q,", strings.Repeat("o", 1024)), 63) + `"last"`
	const pushes = 40
	for i := range pushes {
		root.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "b%d", "new": "%s"}], "options": [%s]}`, i, main.ID, options))
	}
	first := get[Events](root, "%s/events?after=%d", web, main.Position)
	equal(t, "more", first.More, true)
	equal(t, "events", len(first.Events)+len(get[Events](root, "%s/events?after=%d", web, first.Cursor).Events), pushes)
}

func TestSettingInAnotherCaseIsNotIgnored(t *testing.T) {
	_, admins := start(t, 1)
	root := admins[0]
	root.ok("PUT "+web, `{"settings": {"public_read": true}}`)
	root.fails("invalid", "PATCH "+web+"/settings", `{"Public_Read": false}`)
}

func TestPageOfLongNamesIsBoundedInBytes(t *testing.T) {
	c, admins := start(t, 1)
	r, root := c.Init(t), admins[0]
	const count = 600
	var files []byte
	empty := r.Git("hash-object", "-w", "--stdin")
	for i := range count {
		files = fmt.Appendf(files, "100644 %s\tlong/%03d%s\n", empty, i, strings.Repeat("<", 3000))
	}
	r.Pipe(files, "update-index", "--index-info")
	r.Git("push", "-o", "admit=largePathname", c.Servers[0].Remote("acme/web"), r.Git("commit-tree", "-m", "long", r.Git("write-tree"))+":refs/heads/main")
	if size := len(root.ok("GET "+web+"/tree/long?limit=1000", "")); size > 3<<19 {
		t.Errorf("the first page has %d bytes; want about 1 MiB", size)
	}
	first := get[Tree](root, "%s/tree/long?limit=1000", web)
	second := get[Tree](root, "%s/tree/long?limit=1000&after=%s", web, url.QueryEscape(first.Next))
	equal(t, "entries", len(first.Entries)+len(second.Entries), count)
	equal(t, "next", second.Next, "")
}

func TestRacingSkipsLeavePositionsExact(t *testing.T) {
	_, admins := start(t, 2)
	admins[0].create()
	var racers sync.WaitGroup
	for i := range 256 {
		racers.Go(func() { admins[i%2].try("POST "+web+"/skip", fmt.Sprintf(`{"above": %d}`, 1<<48)) })
	}
	racers.Wait()
	if got := admins[1].commit("main", "a", "later").Position; got >= 1<<53 {
		t.Errorf("the next commit has position %d, want under 2^53", got)
	}
}
