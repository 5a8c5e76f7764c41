package api

import (
	"fmt"
	"net/url"
	"strings"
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
	_, admins := start(t, 1)
	root := admins[0]
	root.create()
	const count = 600
	var files []string
	for i := range count {
		files = append(files, fmt.Sprintf(`{"path": "long/%03d%s", "content": ""}`, i, strings.Repeat("<", 3000)))
	}
	root.ok("POST "+web+"/commits", `{"branch": "main", "message": "long", "files": [`+strings.Join(files, ",")+"]}")
	if size := len(root.ok("GET "+web+"/tree/long?limit=1000", "")); size > 3<<19 {
		t.Errorf("the first page has %d bytes; want about 1 MiB", size)
	}
	first := get[Tree](root, "%s/tree/long?limit=1000", web)
	second := get[Tree](root, "%s/tree/long?limit=1000&after=%s", web, url.QueryEscape(first.Next))
	equal(t, "entries", len(first.Entries)+len(second.Entries), count)
	equal(t, "next", second.Next, "")
}
