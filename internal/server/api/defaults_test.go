package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func atBothLevels(t *testing.T, test func(_ *testcluster.Cluster, admin caller, level wal.Format)) {
	for _, level := range []wal.Format{wal.Format8, wal.Format9} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{Level: int(level)})
			test(c, caller{t, c.Servers[0], c.Token}, level)
		})
	}
}

func TestNoForceKeepsARefFromEveryWayOfDeletingIt(t *testing.T) {
	atBothLevels(t, func(c *testcluster.Cluster, a caller, level wal.Format) {
		a.create()
		without := a.ok("GET "+web+"/bundle", "")
		release := a.commit("release", "f", "x").ID
		settings := call[SettingsAt](a, "PATCH "+web+"/settings", `{"protections": [{"pattern": "release", "no_force": true}]}`)
		equal(a.T, "no_delete", *settings.Protections[0].NoDelete, true)

		deletion := fmt.Sprintf(`{"updates": [{"ref": "release", "old": "%s", "delete": true}]}`, release)
		a.fails("protected", "POST "+web+"/refs", deletion)
		a.fails("protected", "PUT "+web+"/bundle", without)
		c.Init(a.T).Fails("protected", "push", a.server.Remote("acme/web"), ":release")

		const deletable = `{"protections": [{"pattern": "release", "no_force": true, "no_delete": false}]}`
		if level == wal.Format8 {
			a.fails("format_level", "PATCH "+web+"/settings", deletable)
			a.fails("format_level", "PUT repos/acme/new", `{"settings": `+deletable+`}`)
			a.fails("format_level", "POST "+web+"/forks", `{"name": "acme/fork", "settings": `+deletable+`}`)
			return
		}
		a.ok("PATCH "+web+"/settings", deletable)
		a.ok("PATCH "+web+"/settings", `{"max_push_bytes": 100000}`)
		a.ok("POST "+web+"/refs", deletion)
	})
}

func TestPushDoesNotTakeADeletedRepositorysName(t *testing.T) {
	atBothLevels(t, func(c *testcluster.Cluster, a caller, level wal.Format) {
		writer, work := a.narrowed(`{"access": "write"}`), c.Init(a.T)
		work.Commit(map[string]string{"f": "x"})
		push := func(by caller, repo string) bool {
			_, err := work.Try(nil, "push", testcluster.WithToken(a.server.Remote(repo), by.token), "main")
			return err == nil
		}
		ways := map[string]func(by caller, repo string) bool{
			"push":     push,
			"spelling": func(by caller, repo string) bool { return push(by, strings.ToUpper(repo)) },
			"upload": func(by caller, repo string) bool {
				path := fmt.Sprintf("/%s.git/info/lfs/objects/%x", repo, sha256.Sum256([]byte("x")))
				status, _ := a.server.Do(http.MethodPut, path, by.token, strings.NewReader("x"))
				return status == http.StatusOK
			},
		}
		for way, takes := range ways {
			deleted := func(name, query string) string {
				repo := "acme/" + way + "-" + name
				a.ok("PUT repos/"+repo, "")
				a.ok("DELETE repos/"+repo+query, "")
				return repo
			}
			kept := deleted("kept", "")
			equal(a.T, "whether a writer's "+way+" succeeds", takes(writer, kept), false)
			a.ok("POST repos/"+kept+"/undelete", "{}")

			// At level 8 an upload cannot be hidden from the name's next repository, so even an administrator's must wait.
			mayTake := way != "upload" || level == wal.Format9
			equal(a.T, "whether an administrator's "+way+" succeeds", takes(a, deleted("admin", "")), mayTake)
			if level == wal.Format9 {
				equal(a.T, "whether a "+way+" to a freed name succeeds", takes(writer, deleted("freed", "?free_name")), true)
			}
		}
		a.create()
		if level == wal.Format8 {
			a.fails("format_level", "DELETE "+web+"?free_name", "")
		}
		for _, creation := range [][2]string{{"PUT repos/acme/again", ""}, {"POST repos", `{"name": "acme/again"}`}, {"POST " + web + "/forks", `{"name": "acme/again"}`}} {
			writer.ok(creation[0], creation[1])
			a.ok("DELETE repos/acme/again", "")
		}
	})
}
