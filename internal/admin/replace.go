package admin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/api"
)

// A Replacement is what an import with Replace changed.
type Replacement struct {
	Position wal.Position    `json:"position"`
	Updates  []browse.Update `json:"updates"`
	// Omitted counts the updates that were too many to list.
	Omitted int `json:"omitted_updates,omitempty"`
}

// replace restores the source onto the repository, as one entry. It is never repeated unless it was refused,
// since a second restore would undo the pushes that came after the first.
func (m *importer) replace(ctx context.Context) error {
	before, err := m.remote.Describe(ctx, string(m.Repo))
	if isNotFound(err) {
		return errors.New("there is no repository to replace; import without --replace, or see kedge repo undelete")
	} else if err != nil {
		return err
	}
	if err := retry(ctx, m.Progress, func() int { return m.done.LFSObjects }, m.sendLFSObjects); err != nil {
		return err
	}
	bundle, err := os.CreateTemp(m.WorkDir, "bundle")
	if err != nil {
		return err
	}
	defer bundle.Close()
	_ = os.Remove(bundle.Name()) // Once unlinked, it cannot outlive the process.
	if err := m.writeBundle(ctx, bundle); err != nil {
		return err
	}
	if m.done.SentBytes, err = bundle.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	m.Progress(fmt.Sprintf("Sending %d refs and their objects: %s", len(m.wanted), humanize.IBytes(uint64(m.done.SentBytes))))
	position, err := m.sendBundle(ctx, before.Position, 0, io.NewSectionReader(bundle, 0, m.done.SentBytes))
	if moved, ok := errors.AsType[*api.Error](err); ok && moved.Code == "moved" {
		// No copy of that request can apply any more. This one cannot be kept from landing by pushes, so only its age protects them.
		m.Progress("The repository is being changed meanwhile. Sending again, to undo those changes too")
		var now api.Repo
		if now, err = m.remote.Describe(ctx, string(m.Repo)); err != nil {
			return fmt.Errorf("no ref was changed: %w", err)
		}
		position, err = m.sendBundle(ctx, wal.Position(moved.Position), now.Position, io.NewSectionReader(bundle, 0, m.done.SentBytes))
	}
	if err != nil && !changedNothing(err) {
		return fmt.Errorf("the restore may or may not have been made; before you repeat it, look for it in kedge log %s (%w)", m.Repo, err)
	} else if err != nil {
		return fmt.Errorf("no ref was changed: %w", err)
	}
	m.done.Replaced = &Replacement{Position: position}
	page, err := m.remote.Events(ctx, string(m.Repo), url.Values{"before": {fmt.Sprint(position + 1)}, "limit": {"1"}})
	if err != nil || len(page.Events) == 0 {
		m.Progress("The restore was made, but its changes cannot be listed now; see kedge log")
	} else {
		m.done.Replaced.Updates = page.Events[0].Updates
		m.done.Replaced.Omitted = page.Events[0].Omitted
	}
	err = retry(ctx, m.Progress, func() int { return 0 }, m.checkLFS)
	if err == nil {
		err = retry(ctx, m.Progress, func() int { return 0 }, func(ctx context.Context) error { return m.checkReplaced(ctx, position) })
	}
	if err != nil {
		return fmt.Errorf("the restore was made at position %d, and a second would undo the pushes since; but its check failed: %w", position, err)
	}
	return nil
}

// changedNothing reports whether an error proves that a restore was not made. A proxy's own
// answer does not. Nor does a conflict or a busy server, since a proxy may have sent the restore twice.
func changedNothing(err error) bool {
	refusal, answered := errors.AsType[*api.Error](err)
	if !answered || refusal.Code == api.CodeUnknown || refusal.Code == api.CodeConflict || refusal.Status == http.StatusServiceUnavailable {
		return false
	}
	return refusal.Code != "" || refusal.Status < http.StatusInternalServerError
}

// writeBundle writes every ref of the source, and the objects that the repository's refs do not reach.
func (m *importer) writeBundle(ctx context.Context, w io.Writer) error {
	target, err := m.remote.listAll(ctx, m.Repo)
	if err != nil {
		return err
	}
	known, err := m.source.existing(ctx, slices.Collect(maps.Values(target)))
	if err != nil {
		return err
	}
	slices.SortFunc(m.wanted, func(a, b git.Ref) int { return strings.Compare(a.Name, b.Name) })
	var tips []git.ID
	header := bufio.NewWriter(w) // Flush reports a failed write.
	fmt.Fprint(header, push.BundleSignature)
	for _, ref := range m.wanted {
		fmt.Fprintln(header, ref.ID, ref.Name)
		if !known[ref.ID] {
			tips = append(tips, ref.ID)
		}
	}
	fmt.Fprintln(header)
	if err := header.Flush(); err != nil || len(tips) == 0 {
		return err
	}
	return m.source.writePack(ctx, w, contents{tips: tips, known: known})
}

func (m *importer) sendBundle(ctx context.Context, since, sent wal.Position, bundle io.Reader) (wal.Position, error) {
	m.done.DefaultBranch = m.source.defaultBranch
	query := url.Values{"default_branch": {m.done.DefaultBranch}, "admit": {strings.Join(m.Admit, ",")}, "since": {fmt.Sprint(since)}}
	if sent > 0 {
		query.Set("sent", fmt.Sprint(sent))
	}
	path := api.Prefix + "repos/" + string(m.Repo) + "/bundle?" + query.Encode()
	answer, err := m.remote.send(ctx, http.MethodPut, path, http.Header{"Content-Type": {"application/x-git-bundle"}}, bundle)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	var logged api.Logged
	err = json.NewDecoder(answer.Body).Decode(&logged)
	return logged.Position, err
}
