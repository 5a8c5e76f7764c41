package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// An import speaks Git's push protocol itself, because `git push` lists and
// matches every ref anew for each push.

// errRefused means that the server examined a push and turned it down.
var errRefused = errors.New("the push was refused")

// listAll returns every ref of a repository, which need not exist.
func (r *Remote) listAll(ctx context.Context, repo wal.Repo) (map[string]git.ID, error) {
	answer, err := r.send(ctx, http.MethodGet, "/"+string(repo)+".git/only/refs/info/refs?service=git-receive-pack", nil, nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return readListing(answer.Body)
}

func readListing(body io.Reader) (map[string]git.ID, error) {
	refs, lines := make(map[string]git.ID), pktline.NewReader(bufio.NewReader(body))
	// One flush ends the name of the service, and another the refs.
	for flushes := 0; flushes < 2; {
		kind, line, err := lines.Line()
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: read the refs: %w", errInterrupted, err)
		case kind == pktline.KindFlush:
			flushes++
		case flushes == 1:
			line, _, _ = bytes.Cut(line, []byte{0})
			ref, err := parseRef(string(line))
			if err != nil {
				return nil, err
			}
			if strings.HasPrefix(ref.Name, "refs/") {
				refs[ref.Name] = ref.ID
			}
		}
	}
	return refs, nil
}

// push writes the refs that it names, and so never lands.
func (r *Remote) push(ctx context.Context, repo wal.Repo, updates []wal.Update, options []string, objects io.Reader) error {
	now, err := r.Position(ctx, string(repo))
	if err != nil {
		return err
	}
	return r.pushAt(ctx, repo, wal.Position(now), updates, options, objects)
}

// pushAt has a position in its URL, so that the push cannot apply late.
func (r *Remote) pushAt(ctx context.Context, repo wal.Repo, now wal.Position, updates []wal.Update, options []string, objects io.Reader) error {
	if slices.ContainsFunc(updates, func(u wal.Update) bool { return strings.HasPrefix(u.Name, land.RefPrefix) }) {
		options = append([]string{land.LiteralOption}, options...)
	}
	options = append([]string{push.AllowMissingLFSOption}, options...) // The import names them at its end.
	body := io.MultiReader(bytes.NewReader(pushCommands(updates, options)), objects)
	header := http.Header{"Content-Type": {"application/x-git-receive-pack-request"}}
	answer, err := r.send(ctx, http.MethodPost, fmt.Sprintf("/%s.git/only/refs/~%d/git-receive-pack", repo, now), header, body)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	return readReport(answer.Body)
}

// pushCommands returns the part of a push that comes before its pack.
func pushCommands(updates []wal.Update, options []string) (commands []byte) {
	capabilities := "\x00report-status side-band-64k quiet"
	if len(options) > 0 {
		capabilities += " push-options"
	}
	h, _ := wal.HashOf(updates)
	capabilities += " " + upload.ObjectFormat(h)
	for _, u := range updates {
		commands, capabilities = pktline.Appendf(commands, "%s %s %s%s", h.Hex(u.Old), h.Hex(u.New), u.Name, capabilities), ""
	}
	if len(options) > 0 {
		commands = append(commands, pktline.Flush...)
	}
	for _, option := range options {
		commands = pktline.Appendf(commands, "%s", option)
	}
	return append(commands, pktline.Flush...)
}

// emptyPack goes with a push whose objects are all stored already.
func emptyPack(updates []wal.Update) io.Reader {
	h, _ := wal.HashOf(updates)
	return bytes.NewReader((&compose.Pack{Hash: h}).Bytes())
}

// readReport returns the first refusal.
func readReport(body io.Reader) error {
	var report bytes.Buffer
	for packets := pktline.NewReader(bufio.NewReader(body)); ; {
		kind, data, err := packets.Next()
		switch {
		case err != nil:
			return fmt.Errorf("%w: read the answer to a push: %w", errInterrupted, err)
		case kind == pktline.KindFlush:
			return checkReport(&report)
		case len(data) == 0:
		case pktline.Band(data[0]) == pktline.BandData:
			report.Write(data[1:])
		case pktline.Band(data[0]) == pktline.BandError:
			return fmt.Errorf("%w: %s", errInterrupted, bytes.TrimSpace(data[1:]))
		}
	}
}

func checkReport(report io.Reader) (refusal error) {
	for lines := pktline.NewReader(report); ; {
		kind, line, err := lines.Line()
		verb, detail, _ := strings.Cut(string(line), " ")
		switch {
		case err != nil:
			return fmt.Errorf("%w: read the report of a push: %w", errInterrupted, err)
		case kind == pktline.KindFlush:
			return refusal
		case verb == "unpack" && detail != "ok":
			return fmt.Errorf("%w: %s", errRefused, detail)
		case verb == "ng" && !strings.HasSuffix(detail, " atomic push failed"):
			refusal = cmp.Or(refusal, fmt.Errorf("%w: %s", errRefused, strings.Replace(detail, " ", ": ", 1)))
		}
	}
}
