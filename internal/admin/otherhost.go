package admin

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/log/wal"
)

// logLookups run at once.
const logLookups = 16

// An otherHost is a target that cannot refuse other pushes. So a value there is replaced only if Kedge's log shows that it came from here.
// The mirror speaks the protocol itself, since git push compares each ref that it is given with each that the host lists.
type otherHost struct {
	*Mirror
	location
	// head is the default branch that was copied last.
	head string
	// written has the values that this process has given to refs there, which need no lookup in the log.
	written map[string]git.ID
}

func (h *otherHost) list(ctx context.Context, force bool) (refs map[string]git.ID, err error) {
	if h.web == nil {
		err = h.converse(ctx, func(requests io.Writer, _ io.Reader, listed map[string]git.ID) error {
			refs = listed
			_, err := io.WriteString(requests, pktline.Flush)
			return err
		})
		return refs, err
	}
	answer, err := h.request(ctx, http.MethodGet, "/info/refs?service=git-receive-pack", nil, 0)
	if errors.Is(err, errUnauthorized) && h.web.User == nil {
		if err := h.fillCredentials(ctx); err != nil {
			return nil, err
		}
		return h.list(ctx, force)
	} else if err != nil {
		return nil, err
	}
	defer answer.Close()
	return readListing(answer)
}

func (h *otherHost) claim(ctx context.Context, force bool) ([]git.Ref, error) {
	if force {
		return nil, nil
	}
	suspects := slices.DeleteFunc(h.allDiffering(), func(ref git.Ref) bool {
		present := h.sender.target[ref.Name]
		return present.IsZero() || present == h.written[ref.Name]
	})
	var lookups errgroup.Group
	lookups.SetLimit(logLookups)
	for i, ref := range suspects {
		lookups.Go(func() error {
			ours, err := h.from.once(ctx, ref.Name, h.sender.target[ref.Name])
			if ours {
				suspects[i] = git.Ref{}
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	foreign := h.lossy(ctx, suspects)
	// With nothing in common, the URL may well be another repository's.
	if len(foreign) > 0 && len(foreign) == len(h.sender.target) && len(h.sender.known) == 0 {
		return nil, fmt.Errorf("nothing was changed, since every ref of %s is in the way (%s): %s", h.shown, nameSome(foreign), changedAtTarget)
	}
	return foreign, nil
}

func (h *otherHost) push(ctx context.Context, updates []wal.Update, pack *io.SectionReader) error {
	values := make(map[string]git.ID)
	for _, u := range updates {
		values[u.Name] = u.New
	}
	accepted := func(name string) {
		h.sender.setTarget(name, values[name])
		h.written[name] = values[name]
		if values[name].IsZero() {
			delete(h.written, name)
		}
	}
	if !slices.ContainsFunc(updates, func(u wal.Update) bool { return !u.New.IsZero() }) {
		pack = io.NewSectionReader(pack, 0, 0)
	}
	commands := pushCommands(updates, nil)
	body := io.MultiReader(bytes.NewReader(commands), pack)
	if h.web == nil {
		return h.converse(ctx, func(requests io.Writer, answers io.Reader, _ map[string]git.ID) error {
			go io.Copy(requests, body) //nolint:errcheck // If the host stops reading, its answer says why.
			return readReport(answers, accepted)
		})
	}
	answer, err := h.request(ctx, http.MethodPost, "/git-receive-pack", body, int64(len(commands))+pack.Size())
	if err != nil {
		return err
	}
	defer answer.Close()
	return readReport(answer, accepted)
}

var errUnauthorized = errors.New("give a user and a password in its URL, or through Git's credential helper")

func (h *otherHost) request(ctx context.Context, method, path string, body io.Reader, size int64) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, h.shown+path, body)
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.ContentLength = size
		request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	}
	if user := h.web.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	answer, err := patientTransport{}.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("reach %s: %w", h.shown, err)
	}
	if answer.StatusCode == http.StatusOK && strings.HasPrefix(answer.Header.Get("Content-Type"), "application/x-git-receive-pack-") {
		return answer.Body, nil
	}
	answer.Body.Close()
	if answer.StatusCode == http.StatusUnauthorized {
		return nil, fmt.Errorf("%s answers %s: %w", h.shown, answer.Status, errUnauthorized)
	}
	if moved, err := answer.Location(); err == nil {
		return nil, fmt.Errorf("%s redirects to %s; give the final URL", h.shown, moved.Redacted())
	}
	return nil, fmt.Errorf("%s takes no push, and answers %s; the repository must exist there, and you must be allowed to write it", h.shown, answer.Status)
}

func (h *otherHost) fillCredentials(ctx context.Context) error {
	told := make(map[string]string)
	err := h.cache.lines(ctx, strings.NewReader("url="+h.shown+"\n"), func(line string) error {
		name, value, _ := strings.Cut(line, "=")
		told[name] = value
		return nil
	}, "credential", "fill")
	if err == nil {
		h.web.User = url.UserPassword(told["username"], told["password"])
	}
	return err
}

// converse runs git receive-pack, on this machine or through SSH, and calls talk once that has listed its refs.
func (h *otherHost) converse(ctx context.Context, talk func(requests io.Writer, answers io.Reader, listed map[string]git.ID) error) error {
	cmd := h.cache.command(ctx, "receive-pack", h.path)
	if h.host != "" {
		args := []string{"-c", `eval "${GIT_SSH_COMMAND:-ssh}" '"$@"'`, "ssh"}
		if h.port != "" {
			args = append(args, "-p", h.port)
		}
		cmd = exec.CommandContext(ctx, "sh", append(args, "--", h.host, "git-receive-pack '"+strings.ReplaceAll(h.path, "'", `'\''`)+"'")...)
	}
	var said bytes.Buffer
	cmd.Stderr = &said
	requests, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	// Only HTTP names the service first.
	answers := bufio.NewReader(io.MultiReader(strings.NewReader(pktline.Flush), output))
	listed, err := readListing(answers)
	if err == nil {
		err = talk(requests, answers, listed)
	}
	requests.Close()
	_, _ = io.Copy(io.Discard, answers)
	if cmd.Wait() != nil && errors.Is(err, errInterrupted) {
		return fmt.Errorf("push to %s: %s", h.shown, bytes.TrimSpace(said.Bytes()))
	}
	return err
}

func (h *otherHost) wantsLFS(_ context.Context, needed pointers) ([]string, error) {
	if h.from.described.Settings.ExternalLFS {
		return nil, nil
	}
	return slices.Sorted(maps.Keys(needed)), nil
}

func (h *otherHost) sendLFS(ctx context.Context, oids []string) error {
	if len(oids) == 0 {
		return nil
	}
	return h.lfs(ctx, h.cache, append([]string{"push", "--object-id", "target"}, oids...)...)
}

// configure can set the default branch only of a folder. Git's protocol has no way to.
func (h *otherHost) configure(ctx context.Context) error {
	head := h.from.head
	if head == "" || head == h.head || !h.owns(head) {
		return nil
	}
	_, present, err := h.cache.list(ctx, "target")
	switch {
	case err != nil, present.Name == head:
	case h.path != "" && h.host == "":
		err = gitDir(h.path).run(ctx, nil, io.Discard, "--git-dir=.", "symbolic-ref", "HEAD", head)
	default:
		h.Progress(fmt.Sprintf("Make %s the default branch of %s. No push can do that.", head, h.shown))
	}
	if err == nil {
		h.head = head
	}
	return err
}
