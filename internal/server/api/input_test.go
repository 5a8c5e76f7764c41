package api

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestMissingValueIsNeverTakenForNone(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	first := a.create()
	const commit, merge, hook = `"branch": "main", "message": "m", `, `"source": "main", "target": "main", `, `"url": "http://example.com/", `
	for _, c := range []struct{ request, rest, fields string }{
		{"POST tokens", "", "subject agent repos access ref_prefixes view expires ttl_seconds"},
		{"POST " + web + "/commits", commit, "old base author files patch idempotency_key"},
		{"POST " + web + "/merges", merge, "old source_repo strategy dry_run message idempotency_key"},
		{"POST " + web + "/hooks", hook, "ref secret"},
		{"POST " + web + "/undelete", "", "name deletion"},
		{"POST " + web + "/gc", "", "dry_run"},
		{"PATCH " + web + "/settings", "", "protections expiries pinned public_read"},
		{"PUT repos/acme/new", "", "settings"},
	} {
		a.fails("invalid", c.request, "null")
		for field := range strings.FieldsSeq(c.fields) {
			for _, blank := range []string{`null`, `""`, `0`} {
				if e := a.fails("invalid", c.request, fmt.Sprintf("{%s%q: %s}", c.rest, field, blank)); !strings.Contains(e.Message, "/"+field) {
					t.Errorf("%s with %s %s: want the field named, got %s", c.request, field, blank, e.Message)
				}
			}
		}
	}
	for _, request := range []string{"POST tokens", "PATCH limits", "PATCH " + web + "/settings", "POST " + web + "/refs"} {
		a.fails("invalid", request, " \n")
	}
	a.fails("invalid", "POST tokens", `{"expires": "0001-01-01T00:00:00Z"}`)
	a.fails("invalid", "PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "writers": null}]}`)
	for request := range strings.SplitSeq("DELETE ~?since=,DELETE ~?since=0,POST ~/undelete?free_since=,POST ~/gc?break_clones=,GET ~/refs?at=,"+
		"GET ~/refs?at=0,GET ~/refs?limit=0,GET ~/diff?from=,GET ~/diff?merge_base,GET ~/diff?to=main&ref=main,GET ~/compare?source=main&target=,"+
		"GET ~/events?wait=-1,GET ~/events?before=2&order=asc,GET ~/archive?format=,GET repos?owner=", ",") {
		a.fails("invalid", strings.Replace(request, "~", web, 1), "")
	}
	for name, value := range map[string]string{keyHeader: "", finalHeader: "yes", "If-Match": `"1"`} {
		a.fails("invalid", "POST "+web+"/commits", commitBody("main", "f", "x"), name, value)
	}
	equal(t, "the position after all the refusals", get[Repo](a, web).Position, first.Position)

	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "new", "old": null, "new": "%s"}], "options": null}`, first.ID))
	a.ok("PATCH "+web+"/settings", a.ok("GET "+web+"/settings", ""))
	a.commit("main", "empty", "")
	a.ok("GET "+web+"/tree?ref=&path=&after=&recursive", "")
}

func TestBadJSONIsExplained(t *testing.T) {
	for body, want := range map[string]string{
		"{\n  \"branch\": \"é\",\n}":           "line 2, column 16: this comma is one too many",
		`{'branch': 'main'}`:                   `line 1, column 2: JSON quotes with "`,
		`{“branch”: “main”}`:                   `line 1, column 2: JSON quotes with "`,
		`{branch: "main"}`:                     "line 1, column 2: it is not JSON",
		"{\n// why\n}":                         "line 2, column 1: JSON has no comments",
		`{"branch": "main"`:                    "ends too soon",
		`{"branch": "a", "branch": "b"}`:       "column 17, in /branch: the field is given twice",
		"{\"message\": \"caf\xe9!!\"}":         "column 17, in /message: the text is not UTF-8",
		`{"files": [{"delete": "true"}]}`:      "in /files/0/delete: it must be true or false",
		`{"files": [{"mode": 100644}]}`:        "in /files/0/mode: it must be a string",
		`{"files": {"path": "a"}}`:             "in /files: it must be a list",
		`{"files": [{"contents": "a"}]}`:       `unknown field "contents"`,
		`{"author": {"time": "2030-01-31"}}`:   "in /author/time: it must be a time such as",
		`{"files": [{"content_base64": "?"}]}`: "illegal base64",
		`[]`:                                   "it must be an object",
		`{} {}`:                                "line 1, column 4",
	} {
		if err := parse([]byte(body), new(NewCommit)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s:\n got %v\nwant %s", body, err, want)
		}
	}
}

func TestBodyAsWindowsSavesIt(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(commitBody("main", "wide", "é") + "\r\n")
	for path, body := range map[string]string{"wide": wide, "marked": "\ufeff" + commitBody("main", "marked", "é")} {
		a.ok("POST "+web+"/commits", body)
		equal(t, path, a.ok("GET "+web+"/files/"+path, ""), "é")
	}
	a.fails("invalid", "POST "+web+"/commits", "\ufeff{\"branch\": \"main\", \"message\": \"\xe9\"}")
}

func TestTokenAsOtherHostsTakeIt(t *testing.T) {
	c, admins := start(t, 1)
	r := c.Init(t)
	for _, credentials := range []string{c.Token, c.Token + ":", c.Token + ":x-oauth-basic", "oauth2:" + c.Token} {
		remote := strings.Replace(c.Servers[0].URL, "://", "://"+credentials+"@", 1) + "/acme/web.git"
		tip := r.Commit(nil)
		r.Git("push", remote, "main")
		equal(t, "the clone's tip", c.Clone(t, remote).ID("HEAD"), tip)
	}
	admins[0].with("").ok("GET "+web, "", "Authorization", "token "+c.Token)
}

// Clients take "invalid" for the outcome of all their attempts, of which an earlier one may have applied.
func TestBodyThatBreaksOffIsNotCalledInvalid(t *testing.T) {
	c, admins := start(t, 1)
	admins[0].create()
	conn, err := net.Dial("tcp", c.Servers[0].Address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "POST /api/v1/%s/commits HTTP/1.1\r\nHost: kedge\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{", web, c.Token)
	conn.(*net.TCPConn).CloseWrite()
	answer, _ := io.ReadAll(conn)
	if !strings.Contains(string(answer), `"unavailable"`) {
		t.Errorf("got %s, want unavailable", answer)
	}
}
