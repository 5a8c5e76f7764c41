package clients_test

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/client"
)

//go:embed cases.json
var casesFile string

// A sharedCase is one call that every client makes, with the case's number for its token.
type sharedCase struct {
	Name string
	// Call is an operation, a repository and further arguments.
	Call []string
	// Want is what the call yields, and then its error: "!" and the API's code, or "!other".
	Want      []string
	Exchanges []exchange

	mu     sync.Mutex
	played int
	// firstAttempt is the query and body of the first commit since a position was read.
	firstAttempt string
}

// An exchange is a request that must come next, and its answer.
type exchange struct {
	// Request is a method and a decoded path. It must have all the parameters in Query, and one of those in Either.
	Request       string
	Query, Either map[string]string
	// Body has fields that the request's must have.
	Body map[string]string

	Status int
	// The body is Text or JSON.
	Text string
	JSON json.RawMessage
	// Chunked leaves out the length. A client may ask for such a file again, if it cannot tell whether it is whole.
	Chunked bool
	// Cut closes the connection in "silence", short of the "length", or before the last of the "chunks".
	Cut string
}

// playCases starts a server that gives each case its answers, and returns its URL.
func playCases(t *testing.T) (cases []*sharedCase, url string) {
	decoder := json.NewDecoder(strings.NewReader(casesFile))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&cases); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, err := strconv.Atoi(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if err != nil {
			t.Errorf("%s has no token", r.URL)
			return
		}
		cases[n].next(t, r).answer(w)
	}))
	t.Cleanup(server.Close)
	return cases, server.URL
}

func (c *sharedCase) next(t *testing.T, r *http.Request) exchange {
	c.mu.Lock()
	defer c.mu.Unlock()
	body, _ := io.ReadAll(r.Body)
	if last := c.played - 1; last >= 0 && last < len(c.Exchanges) && c.Call[0] == "file" && c.Exchanges[last].Chunked && c.Exchanges[last].matches(r) {
		return c.Exchanges[last]
	}
	c.played++
	if c.played > len(c.Exchanges) || !c.Exchanges[c.played-1].matches(r) {
		t.Errorf("%s: request %d is not the list's: %s %s", c.Name, c.played, r.Method, r.URL)
		return exchange{Status: http.StatusBadRequest, Text: `{"error": {"status": 400, "code": "unexpected", "message": "no"}}`}
	}
	var fields map[string]any
	_ = json.Unmarshal(body, &fields) // Then it has none.
	for name, want := range c.Exchanges[c.played-1].Body {
		if fields[name] != want {
			t.Errorf("%s: got %s; want %s to be %s", c.Name, body, name, want)
		}
	}
	if r.Method == http.MethodGet {
		c.firstAttempt = ""
	}
	if strings.HasSuffix(r.URL.Path, "/commits") {
		var commit client.Commit
		attempt := r.URL.RawQuery + string(body)
		c.firstAttempt = cmp.Or(c.firstAttempt, attempt)
		if err := json.Unmarshal(body, &commit); err != nil || commit.Key == "" || attempt != c.firstAttempt {
			t.Errorf("%s: got %s; want a key, and the same as %s", c.Name, attempt, c.firstAttempt)
		}
	}
	return c.Exchanges[c.played-1]
}

func (e exchange) matches(r *http.Request) bool {
	count := func(wanted map[string]string) (n int) {
		for name, value := range wanted {
			if slices.Equal(r.URL.Query()[name], []string{value}) {
				n++
			}
		}
		return n
	}
	request := r.Method + " " + strings.TrimPrefix(r.URL.Path, "/api/v1/")
	return request == e.Request && count(e.Query) == len(e.Query) && count(e.Either) >= min(1, len(e.Either))
}

func (e exchange) answer(w http.ResponseWriter) {
	body := e.Text + string(e.JSON)
	w.Header().Set("Connection", "close") // An HTTP library may repeat a request by itself on a connection that it has used before.
	if e.Status == http.StatusFound {
		w.Header().Set("Location", "/elsewhere")
	}
	if e.Cut == "length" {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	} else if !e.Chunked {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	if e.Cut != "silence" {
		w.WriteHeader(cmp.Or(e.Status, http.StatusOK))
		io.WriteString(w, body)
		http.NewResponseController(w).Flush()
	}
	if e.Cut != "" {
		panic(http.ErrAbortHandler)
	}
}

func checkCases(t *testing.T, cases []*sharedCase, results [][]string) {
	if len(results) != len(cases) {
		t.Fatalf("%d results for %d cases", len(results), len(cases))
	}
	for i, c := range cases {
		c.mu.Lock()
		if !slices.Equal(results[i], c.Want) || c.played != len(c.Exchanges) {
			t.Errorf("%s: got %q after %d requests; want %q after %d", c.Name, results[i], c.played, c.Want, len(c.Exchanges))
		}
		c.mu.Unlock()
	}
}

func TestGoClientPassesTheSharedCases(t *testing.T) {
	cases, server := playCases(t)
	results := make([][]string, len(cases))
	var calls sync.WaitGroup
	for i, c := range cases {
		calls.Go(func() {
			got, err := perform(t.Context(), &client.Client{Server: server, Token: strconv.Itoa(i)}, c.Call[0], c.Call[1], c.Call[2:])
			if refusal, ok := errors.AsType[*client.Error](err); ok {
				got = append(got, "!"+refusal.Code)
			} else if err != nil {
				got = append(got, "!other")
			}
			results[i] = got
		})
	}
	calls.Wait()
	checkCases(t, cases, results)
}

func TestEveryDocumentedCodeHasItsCases(t *testing.T) {
	manual, err := os.ReadFile("../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^\| [45]\d\d[\d, ]* \|([^|]+)\|`).FindAllSubmatch(manual, -1)
	if len(rows) == 0 {
		t.Fatal("docs/api.md has no table of errors")
	}
	for _, row := range rows {
		for _, code := range regexp.MustCompile(`\w+`).FindAllString(string(row[1]), -1) {
			for _, kind := range []string{"with no key", "with a key"} {
				if name := code + ", " + kind; !strings.Contains(casesFile, " "+name+`"`) {
					t.Errorf("cases.json needs a case for %s", name)
				}
			}
		}
	}
}

func perform(ctx context.Context, k *client.Client, operation, repo string, args []string) ([]string, error) {
	switch operation {
	case "file":
		file, _, err := k.File(ctx, repo, args[0], args[1])
		if err != nil {
			return nil, err
		}
		defer file.Close()
		content, err := io.ReadAll(file)
		return one(string(content), err)
	case "commit":
		done, err := k.Commit(ctx, repo, client.Commit{Branch: "main", Message: "work", Key: cmp.Or(args...)})
		return one(done.ID, err)
	case "land":
		done, err := k.Land(ctx, repo, client.Landing{Source: "topic", Target: "main"})
		return one(done.ID, err)
	case "revert":
		done, err := k.Revert(ctx, repo, client.Revert{Commit: "abc", Target: "main"})
		return one(done.ID, err)
	case "report":
		_, err := k.Report(ctx, repo, client.Check{Commit: "abc", Name: "ci", State: "success"})
		return one("done", err)
	case "configure":
		_, err := client.CallSince[struct{}](ctx, k, http.MethodPatch, "repos/"+repo+"/settings", map[string]any{"revision": 1})
		return one("done", err)
	case "create":
		return one("done", k.Create(ctx, repo))
	case "fork":
		return one("done", k.Fork(ctx, repo, args[0]))
	case "delete":
		return one("done", k.Delete(ctx, repo))
	case "cancel":
		return one("done", k.CancelLanding(ctx, repo, args[0]))
	case "audit":
		return all(k.Audit(ctx, repo, client.AuditQuery{Actor: args[0]}), func(r client.AuditRecord) string { return r.Kind })
	case "suspend":
		owner, err := k.SetSuspended(ctx, repo, true)
		return one(strconv.Itoa(owner.Unheard), err)
	case "revoke-subject":
		unheard, err := k.RevokeSubject(ctx, repo)
		return one(strconv.Itoa(unheard), err)
	case "purge":
		report, err := k.Purge(ctx, repo, client.Purge{}, nil)
		return report.Purged, err
	case "forks":
		return all(k.Forks(ctx, repo), func(name string) string { return name })
	case "candidates":
		var got []string
		for after := uint64(0); ; {
			commits, next, err := k.Candidates(ctx, repo, "main", after)
			if got, after = append(got, commits...), next; err != nil {
				return got, err
			}
		}
	case "waits":
		return all(k.Waiting(ctx, repo), func(w client.Wait) string { return w.Source })
	case "grep":
		return all(k.Grep(ctx, repo, client.Search{Pattern: args[0]}), func(m client.Match) string { return m.Path })
	}
	panic("no operation " + operation)
}

func one(result string, err error) ([]string, error) {
	if err != nil {
		return nil, err
	}
	return []string{result}, nil
}

func all[T any](items iter.Seq2[T, error], name func(T) string) (names []string, _ error) {
	for item, err := range items {
		if err != nil {
			return names, err
		}
		names = append(names, name(item))
	}
	return names, nil
}
