package api

import (
	"fmt"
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
