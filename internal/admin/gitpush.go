package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// maxArgumentBytes bounds the refs of one git push, which takes them only as arguments.
	maxArgumentBytes = 256 << 10
	// Git silently compares each of them with each that the host lists. It needs about 20 s for maxComparisons.
	maxComparisons = 20_000_000
)

var (
	bytesWritten = regexp.MustCompile(`Writing objects: 100% \(\d+/\d+\), ([\d.]+ \w+).*done`)
	hostsWords   = regexp.MustCompile(`remote: +(\S.*\S)`)
)

// push runs git push, and notes each update that the host has made. It returns the first refusal.
func (h *otherHost) push(ctx context.Context, updates []wal.Update) (sent int64, refusal error) {
	for len(updates) > 0 {
		n, most := 0, min(len(updates), 1+maxComparisons/(1+len(h.sender.target)))
		for size := 0; n < most && size < maxArgumentBytes; n++ {
			size += 2*len(updates[n].Name) + 128
		}
		n = beforeFirstPair(updates[:n])
		if i := slices.IndexFunc(updates[:n], h.goesAlone); i >= 0 {
			n = max(i, 1)
		}
		err := pushPatiently(ctx, func() error {
			size, err := h.pushBatch(ctx, updates[:n])
			sent += size
			return err
		})
		if err != nil && !errors.Is(err, errRefused) {
			return sent, err
		}
		refusal = cmp.Or(refusal, err)
		if updates = updates[n:]; len(updates) > 0 {
			h.Progress(fmt.Sprintf("%d refs are left to push", len(updates)))
		}
	}
	return sent, refusal
}

func (h *otherHost) goesAlone(u wal.Update) bool {
	return h.hasNamesake(u.Name) && httpURL(h.address) != nil
}

// runPush keeps the user's configuration from adding refs or running hooks. Each lease is the value that the update replaces.
func (h *otherHost) runPush(ctx context.Context, updates []wal.Update, options []string) (report, said string, _ error) {
	args := []string{"push", "--porcelain", "--progress", "--no-verify", "--no-follow-tags", "--recurse-submodules=no", h.pushes.name}
	defer os.RemoveAll(h.Mirror.cache.path(outgoingRefs))
	for _, u := range updates {
		lease, refspec, err := h.argumentsFor(u)
		if err != nil {
			return "", "", err
		}
		if h.goesAlone(u) {
			return h.pushes.pushLiterally(ctx, h.address, lease, refspec, options)
		}
		args = append(args, "--force-with-lease="+lease, refspec)
	}
	for _, option := range options {
		args = append(args, "--push-option="+option)
	}
	return h.pushes.run(ctx, nil, args...)
}

func (h *otherHost) pushBatch(ctx context.Context, updates []wal.Update, aliasOptions ...string) (sent int64, err error) {
	pending := make(map[string]wal.Update)
	for _, u := range updates {
		pending[u.Name] = u
	}
	options := append(admitOptions(h.Admit), aliasOptions...)
	if h.allowsMissingLFS {
		options = append(options, push.AllowMissingLFSOption)
	}
	// Without the option, a Kedge would land such a ref on a branch.
	if slices.ContainsFunc(updates, func(u wal.Update) bool { return strings.HasPrefix(u.Name, land.RefPrefix) }) {
		options = append(options, land.LiteralOption)
	}
	report, said, err := h.runPush(ctx, updates, options)
	if err != nil && options != nil && strings.Contains(said, "does not support push options") {
		report, said, err = h.runPush(ctx, updates, nil)
	}
	if found := bytesWritten.FindStringSubmatch(said); found != nil {
		size, _ := humanize.ParseBytes(strings.TrimSuffix(found[1], " bytes"))
		sent = int64(size) //nolint:gosec // Git has counted it.
	}
	refusal := h.readReport(report, pending, said)
	if refusal != nil && aliasOptions == nil && strings.Contains(report, wal.KeepNamesakesOption) { // Only a Kedge asks for it.
		left := slices.Collect(maps.Values(pending))
		if vouching := h.sender.aliasOptions(left, h.isCopied); vouching != nil {
			return h.pushBatch(ctx, left, vouching...)
		}
	}
	switch {
	case refusal != nil && !slices.Contains(options, push.DeleteRefsOption) && strings.Contains(report, push.DeleteRefsOption):
		// Only a Kedge asks for it. The source's list was whole, so these deletions are no prune's.
		return h.pushBatch(ctx, slices.Collect(maps.Values(pending)), append(aliasOptions, push.DeleteRefsOption)...)
	case refusal != nil && !h.allowsMissingLFS && strings.Contains(report, push.AllowMissingLFSOption): // All that the source has have been sent.
		h.allowsMissingLFS = true
		return h.pushBatch(ctx, slices.Collect(maps.Values(pending)))
	case refusal != nil:
		return sent, refusal
	case len(pending) == 0:
		return sent, nil
	case err != nil && strings.Contains(said, "error: dst refspec"): // Git takes one name for several.
		return sent, fmt.Errorf("%w: %w", errRefused, err)
	case err != nil:
		return sent, fmt.Errorf("push to %s: %w", h.shown, err)
	}
	return sent, fmt.Errorf("%w: git push said nothing of %d refs", errInterrupted, len(pending))
}

// outgoingRefs has refs in the cache only during a push.
const outgoingRefs = "refs/outgoing/"

// argumentsFor returns an update's lease and refspec. Git would take even a full name for a branch or a tag that is called so.
// It takes a pattern literally, and a deletion needs only a name that is too short for those.
func (h *otherHost) argumentsFor(u wal.Update) (lease, refspec string, _ error) {
	value := func(id git.ID) string {
		if id.IsZero() {
			return ""
		}
		return id.String()
	}
	switch {
	case !h.hasNamesake(u.Name):
		return u.Name + ":" + value(u.Old), value(u.New) + ":" + u.Name, nil
	case u.New.IsZero():
		short := strings.TrimPrefix(u.Name, "refs/")
		return short + ":" + value(u.Old), ":" + short, nil
	}
	own := outgoingRefs + wal.NewNonce().String()
	err := cmp.Or(os.MkdirAll(h.Mirror.cache.path(outgoingRefs), 0o700), h.Mirror.cache.replaceFile(own, fmt.Appendln(nil, u.New)))
	return u.Name + ":" + value(u.Old), own + "*:" + u.Name + "*", err
}

func (h *otherHost) hasNamesake(name string) bool {
	return slices.ContainsFunc(namesakesOf(name), func(other string) bool { return !h.sender.target[other].IsZero() })
}

// namesakesOf returns the other refs that git push would take a full name for.
func namesakesOf(name string) []string {
	return []string{"refs/" + name, "refs/heads/" + name, "refs/tags/" + name, "refs/remotes/" + name, "refs/remotes/" + name + "/HEAD"}
}

// beforeFirstPair counts the updates that can share a push. Git also matches names and leases with the refs that the same push makes.
func beforeFirstPair(updates []wal.Update) int {
	taken := make(map[string]bool)
	for i, u := range updates {
		for _, name := range append(namesakesOf(u.Name), u.Name) {
			if taken[name] {
				return i
			}
			taken[name] = true
		}
	}
	return len(updates)
}

// readReport takes the updates that were made out of pending. Its lines are "FLAG\tFROM:TO\tSUMMARY (REASON)".
func (h *otherHost) readReport(report string, pending map[string]wal.Update, said string) (refusal error) {
	for line := range strings.Lines(report) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), "\t", 3)
		if len(fields) < 3 {
			continue
		}
		_, name, _ := strings.Cut(fields[1], ":")
		u, named := pending[name]
		_, reason, _ := strings.Cut(strings.TrimSuffix(fields[2], ")"), " (")
		switch {
		case !named && fields[0] == "!":
			refusal = cmp.Or(refusal, fmt.Errorf("%w: Git takes a name for the other host's %s", errRefused, name))
		case !named:
		case fields[0] != "!":
			delete(pending, name)
			h.sender.setTarget(name, u.New)
			h.noteWritten(name, u.New)
		case strings.HasPrefix(fields[2], "[remote failure]"):
			refusal = fmt.Errorf("%w: %s: %s", errInterrupted, name, reason)
		case refusal == nil || strings.HasSuffix(refusal.Error(), "atomic push failed"):
			if words := hostsWords.FindStringSubmatch(progressLine.ReplaceAllString(strings.ReplaceAll(said, "\r", "\n"), "")); words != nil && strings.HasSuffix(reason, "declined") {
				reason += " (" + words[1] + ")"
			}
			refusal = fmt.Errorf("%w: %s: %s", errRefused, name, reason)
		}
	}
	return refusal
}
