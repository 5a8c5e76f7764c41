package api

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
)

func TestPushRecordsAreOneSubjectsAndOnlyGoForward(t *testing.T) {
	c, admins := start(t, 2)
	admins[0].create()
	repo := get[Repo](admins[0], web)
	token := c.Mint(auth.Grant{Subject: "mirror", Access: auth.Read})
	keep := func(format string, args ...any) {
		admins[0].with(token).ok("PUT "+web+"/mirrors", fmt.Sprintf(format, args...))
	}
	kept := func() []PushRecord { return get[PushRecords](admins[1].with(token), web+"/mirrors").Records }

	keep(`{"host": "h", "position": %d}`, repo.Position)
	keep(`{"host": "h", "position": %d}`, repo.Position-1)
	keep(`{"host": "h", "position": %d}`, repo.Position+100)
	keep(`{"host": "of a deleted repository", "position": 1, "source_id": "other"}`)
	equal(t, "records", fmt.Sprint(kept()), fmt.Sprint([]PushRecord{{Host: "h", SourceID: repo.ID, Position: repo.Position}}))
	equal(t, "another subject's", len(get[PushRecords](admins[0], web+"/mirrors").Records), 0)

	for i := range 6 {
		keep(`{"host": "%d", "position": 1, "sums": %q}`, i, strings.Repeat("A", 120<<10))
	}
	equal(t, "the newest that fit", fmt.Sprint(each(kept(), func(r PushRecord) string { return r.Host })), "[5 4 3 2]")
	equal(t, "position", get[Repo](admins[0], web).Position, repo.Position)
}
