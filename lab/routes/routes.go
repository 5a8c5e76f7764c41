// Package routes times every route and command, one at a time on an idle server, beside stock Git.
// It checks only that each succeeds. The cases are in cases.go, and a test fails if one is missing.
package routes

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/target"
)

// farCommits is how many first parents lie between the tip and $far, in a history that has so many.
const farCommits = 3000

// An Input is a repository to time the cases on.
type Input struct {
	// Name is its name in Kedge, under the owner "lab". Source is its folder.
	Name, Source string
	// LFSObjects is how many the cases of Git LFS move.
	LFSObjects int
}

// A Run times some cases on the first server of a cluster.
type Run struct {
	Cluster *target.Cluster
	// Binary is the full path of a program named kedge, and Scratch a folder for what the cases write.
	Binary, Scratch string
	// Only names the cases, unless it is empty.
	Only []string
	// Repeats is how many times a case runs after its first.
	Repeats int
}

// A Row is the seconds that one case took on one input. Later is a median, and like Peer is zero if there is none.
type Row struct {
	Input string  `json:"input"`
	Case  string  `json:"case"`
	First float64 `json:"first_s"`
	Later float64 `json:"later_s,omitzero"`
	Peer  float64 `json:"stock_git_s,omitzero"`
}

const columns = "%-12s %-16s %10s %10s %10s %6s"

// Heading goes above rows.
var Heading = fmt.Sprintf(columns, "input", "case, ms", "first", "later", "stock Git", "ratio")

func (r Row) String() string {
	cell := func(value float64) string {
		if value == 0 {
			return ""
		}
		return strconv.FormatFloat(value, 'f', 1, 64)
	}
	var ratio float64
	if r.Peer > 0 {
		ratio = cmp.Or(r.Later, r.First) / r.Peer
	}
	return fmt.Sprintf(columns, r.Input, r.Case, cell(1e3*r.First), cell(1e3*r.Later), cell(1e3*r.Peer), cell(ratio))
}

// Time gives done the row of each case that succeeds, and returns the failures of the others.
func (r Run) Time(ctx context.Context, input Input, done func(Row)) (failures error) {
	for _, name := range r.Only {
		if !slices.ContainsFunc(Cases, func(c Case) bool { return c.Name == name }) {
			return fmt.Errorf("no case is called %q", name)
		}
	}
	b := &bench{Run: r}
	if err := b.describe(ctx, input); err != nil {
		return fmt.Errorf("read %s: %w", input.Source, err)
	}
	for i, c := range Cases {
		if i > 0 && len(r.Only) > 0 && !slices.Contains(r.Only, c.Name) {
			continue
		}
		row, err := b.measure(ctx, c)
		if err == nil {
			row.Input = input.Name
			done(row)
			continue
		}
		failures = errors.Join(failures, fmt.Errorf("%s on %s: %w", c.Name, input.Name, err))
		if i == 0 || ctx.Err() != nil {
			break
		}
	}
	return failures
}

type bench struct {
	Run
	// variables are those that describe sets, and these, which are new for each turn of a case:
	// n is a word, work an empty folder, and new, newapi and newurl name a repository that does not exist.
	variables map[string]string
}

func (b *bench) describe(ctx context.Context, input Input) (err error) {
	ask := func(args ...string) string {
		answer, errGit := client.Git{Dir: input.Source}.Run(ctx, args...)
		err = cmp.Or(err, errGit)
		return answer
	}
	line := strings.Fields(ask("rev-list", "--first-parent", fmt.Sprint("--max-count=", farCommits+1), "HEAD"))
	files := regexp.MustCompile(`(?m)^[\w.-]+/[\w./-]+$`).FindAllString(ask("ls-tree", "-r", "--name-only", "HEAD"), -1)
	if len(line) < 2 || len(files) == 0 {
		return cmp.Or(err, errors.New("it needs two commits, and a file in a folder"))
	}
	repo, far, file := "lab/"+input.Name, line[len(line)-1], files[len(files)/2]
	b.variables = map[string]string{
		"server": b.Cluster.Servers[0].URL, "token": b.Cluster.Token, "bucket": b.Cluster.Bucket,
		"repo": repo, "api": "/api/v1/repos/" + repo, "console": "/-/repos/" + repo, "url": b.Cluster.Remote(0, repo).WithPassword(),
		"source": input.Source, "branch": ask("symbolic-ref", "--short", "HEAD"), "file": file, "folder": path.Dir(file),
		"tip": line[0], "far": far, "short": far[:10], "distance": strconv.Itoa(len(line) - 1), "objects": strconv.Itoa(input.LFSObjects),
	}
	return err
}

func (b *bench) measure(ctx context.Context, c Case) (row Row, err error) {
	turns := 1 + b.Repeats
	if c.Once {
		turns = 1
	}
	own, peer := make([]float64, turns), make([]float64, turns)
	for i := range turns {
		if own[i], err = b.turn(ctx, c.Before, c.Run); err == nil && c.Peer != "" {
			peer[i], err = b.turn(ctx, "", c.Peer)
		}
		if err != nil {
			return row, err
		}
	}
	return Row{Case: c.Name, First: own[0], Later: median(own[1:]), Peer: median(peer)}, nil
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// turn returns the seconds that the second script takes.
func (b *bench) turn(ctx context.Context, before, timed string) (float64, error) {
	work, err := os.MkdirTemp(b.Scratch, "work")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(work)
	n := "n" + strings.ToLower(rand.Text()[:12])
	b.variables["n"] = n
	b.variables["position"] = ""
	b.variables["work"] = work
	b.variables["new"] = "lab/" + n
	b.variables["newapi"] = "/api/v1/repos/lab/" + n
	b.variables["newurl"] = b.Cluster.Remote(0, "lab/"+n).WithPassword()
	if err := b.script(ctx, before); err != nil {
		return 0, err
	}
	start := time.Now()
	err = b.script(ctx, timed)
	return time.Since(start).Seconds(), err
}

func (b *bench) script(ctx context.Context, script string) (err error) {
	for line := range strings.Lines(script) {
		line = strings.TrimSpace(line)
		method, rest, _ := strings.Cut(os.Expand(line, func(name string) string { return b.variables[name] }), " ")
		path, body, _ := strings.Cut(rest, " ")
		switch {
		case !strings.HasPrefix(path, "/") || method != strings.ToUpper(method):
			err = b.shell(ctx, line)
		case method == "PAGES":
			err = b.pages(ctx, path)
		default:
			_, err = b.request(ctx, method, path, body)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", line, err)
		}
	}
	return nil
}

func (b *bench) shell(ctx context.Context, line string) error {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "sh", "-c", line)
	cmd.Dir = b.variables["work"]
	cmd.Stderr = &stderr
	cmd.Env = append(client.GitEnv("user.name=Lab", "user.email=lab@example.com", "lfs.locksverify=false"),
		"PATH="+filepath.Dir(b.Binary)+":"+os.Getenv("PATH"), "HOME="+b.Scratch, "AWS_EC2_METADATA_DISABLED=true",
		"KEDGE_SERVER="+b.variables["server"], "KEDGE_TOKEN="+b.Cluster.Token)
	for name, value := range b.variables {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	client.CancelAsGroup(cmd)
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%w: %.500s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	return nil
}

func (b *bench) pages(ctx context.Context, path string) error {
	next, err := b.request(ctx, http.MethodGet, path, "")
	for err == nil && next != "" {
		next, err = b.request(ctx, http.MethodGet, path+"&after="+url.QueryEscape(next), "")
	}
	return err
}

// web leaves each redirect to be a line of its own.
var web = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// leadingField finds what later requests need in the start of an answer. To parse all of it would time the client.
var leadingField = regexp.MustCompile(`"(id|next)": ?("(?:[^"\\]|\\.)*")`)

// request reads a whole answer, or only the header of an endless one. It returns the cursor of the next page.
func (b *bench) request(ctx context.Context, method, path, body string) (next string, err error) {
	const startBytes = 8 << 10
	request, err := http.NewRequestWithContext(ctx, method, b.variables["server"]+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+b.Cluster.Token)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // Only a form minds.
	request.Header.Set("Accept", "text/html")
	answer, err := web.Do(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	if strings.HasPrefix(answer.Header.Get("Content-Type"), "text/event-stream") {
		return "", nil
	}
	start, errStart := io.ReadAll(io.LimitReader(answer.Body, startBytes))
	_, err = io.Copy(io.Discard, answer.Body)
	if answer.StatusCode >= http.StatusBadRequest {
		return "", fmt.Errorf("%s: %.500s", answer.Status, start)
	}
	fields := map[string]string{}
	if strings.HasPrefix(answer.Header.Get("Content-Type"), "application/json") {
		for _, field := range slices.Backward(leadingField.FindAllSubmatch(start, -1)) {
			var value string
			err = cmp.Or(err, json.Unmarshal(field[2], &value))
			fields[string(field[1])] = value
		}
	}
	b.variables["id"] = fields["id"]
	b.variables["position"] = cmp.Or(b.variables["position"], answer.Header.Get("Kedge-Position"))
	return fields["next"], cmp.Or(errStart, err)
}
