package admin

import (
	"bufio"
	"context"
	"crypto/rand"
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
	"time"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// A command asks whether its restore is ready with gaps that double, and waits consentTimeout for each answer.
const (
	firstConsentGap = 20 * time.Millisecond
	maxConsentGap   = time.Second
	consentTimeout  = 15 * time.Second
)

// maxHistoryPages bounds the search of the default branch for commits that the source has too.
const maxHistoryPages = 1000

// ErrDoNotRepeat marks the failure of a restore that has been made, or may have been.
var ErrDoNotRepeat = errors.New("below format level 10, a second would undo the pushes since")

// A Replacement is what an import with Replace changed.
type Replacement struct {
	Position wal.Position    `json:"position"`
	Updates  []browse.Update `json:"updates"`
	// Omitted counts the updates that were too many to list.
	Omitted int `json:"omitted_updates,omitempty"`
}

// replace restores the source onto the repository, and bans what it had banned. The server refuses a repeat that would
// undo the pushes since the first. That one may have been cut off before its bans, so they are carried all the same.
func (m *importer) replace(ctx context.Context) error {
	err := m.replaceRefs(ctx)
	refusal, _ := errors.AsType[*api.Error](err)
	isRepeat := refusal != nil && refusal.Code == api.CodeNeedsPosition
	if err != nil && !isRepeat {
		return err
	}
	errBans := retry(ctx, m.Progress, func() int { return 0 }, m.carryBans)
	switch {
	case isRepeat:
		return errors.Join(fmt.Errorf("no ref was changed: %s; if that is meant, add --again=%d", refusal.Message, refusal.Position), errBans)
	case errBans != nil:
		return fmt.Errorf("the restore was made at position %d, and %w; %w", m.done.Replaced.Position, ErrDoNotRepeat, errBans)
	}
	return nil
}

// replaceRefs does that as one entry, which it never sends twice.
func (m *importer) replaceRefs(ctx context.Context) error {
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
	if err := m.writeBundle(ctx, bundle, before.DefaultBranch); err != nil {
		return err
	}
	if m.done.SentBytes, err = bundle.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	m.Progress(fmt.Sprintf("Sending %d refs and their objects: %s", len(m.wanted), humanize.IBytes(uint64(m.done.SentBytes))))
	position, err := m.restore(ctx, before.Position, io.NewSectionReader(bundle, 0, m.done.SentBytes))
	if err != nil {
		return err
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
		return fmt.Errorf("the restore was made at position %d, and %w; but its check failed: %w", position, ErrDoNotRepeat, err)
	}
	return nil
}

// restore sends the bundle, and consents while it waits for the answer. No error proves that a restore was not made,
// since a proxy may have sent it twice. But none is made without a consent.
func (m *importer) restore(ctx context.Context, since wal.Position, bundle io.Reader) (wal.Position, error) {
	ticket := rand.Text()
	waiting, stop := context.WithCancel(ctx)
	consented := make(chan bool)
	go func() { consented <- m.keepConsenting(waiting, ticket) }()
	position, err := m.sendBundle(ctx, since, ticket, bundle)
	stop()
	switch sent := <-consented; {
	case err == nil:
		return position, nil
	case sent:
		return 0, fmt.Errorf("the restore may or may not have been made, and %w; look for it in kedge log %s (%w)", ErrDoNotRepeat, m.Repo, err)
	}
	return 0, fmt.Errorf("no ref was changed: %w", err)
}

// keepConsenting answers a restore whenever it asks, until ctx ends. It reports whether it has sent any consent.
// It names only positions that it has been told, so no later push is undone, however late a request arrives.
func (m *importer) keepConsenting(ctx context.Context, ticket string) (sent bool) {
	var last api.Asked
	for gap := firstConsentGap; ; gap = min(2*gap, maxConsentGap) {
		query := url.Values{"ticket": {ticket}}
		if last.Asked && ctx.Err() == nil {
			query.Set("since", fmt.Sprint(last.Position))
			sent = true
			gap = firstConsentGap
		} else if !clock.Sleep(ctx, gap) {
			return sent
		}
		call, cancel := context.WithTimeout(ctx, consentTimeout)
		// After a failure it asks again, perhaps of another server. The restore's own answer says if that was in vain.
		last, _ = client.Call[api.Asked](call, &m.remote.Client, http.MethodPost, "repos/"+string(m.Repo)+"/bundle/consent", query, nil)
		cancel()
	}
}

// sharedHistory returns the newest commits of a branch of the repository that the source has too.
// It is for a branch that has moved on since the backup, whose tip tells the source nothing.
func (m *importer) sharedHistory(ctx context.Context, tip git.ID) (map[git.ID]bool, error) {
	shared, query := map[git.ID]bool{}, url.Values{"ref": {tip.String()}, "limit": {"1000"}}
	// unmet has the commits that are still to be listed, and that the source lacks. A merge adds a line to follow.
	unmet, listed := map[git.ID]bool{}, map[git.ID]bool{}
	for range maxHistoryPages {
		page, err := client.Call[api.Commits](ctx, &m.remote.Client, http.MethodGet, "repos/"+string(m.Repo)+"/commits", query, nil)
		if err != nil {
			// What is wrong with the branch may be the reason for the restore.
			m.Progress(fmt.Sprintf("The default branch's history cannot be listed, so more may be sent: %v", err))
			break
		}
		var ids []git.ID
		for _, c := range page.Commits {
			ids = append(append(ids, c.ID), c.Parents...)
		}
		found, err := m.source.existing(ctx, ids)
		if err != nil {
			return nil, err
		}
		maps.Copy(shared, found)
		for _, c := range page.Commits {
			listed[c.ID] = true
			delete(unmet, c.ID)
			for _, parent := range c.Parents {
				if !found[parent] && !listed[parent] {
					unmet[parent] = true
				}
			}
		}
		if page.Next == "" || len(unmet) == 0 {
			break
		}
		query.Set("after", page.Next)
	}
	return shared, nil
}

// writeBundle writes every ref of the source, and its objects. It leaves out the history that the source shares
// with the default branch, and that of each ref whose tip the source has.
func (m *importer) writeBundle(ctx context.Context, w io.Writer, defaultBranch string) error {
	target, err := m.remote.listAll(ctx, m.Repo)
	if err != nil {
		return err
	}
	known, err := m.source.existing(ctx, slices.Collect(maps.Values(target)))
	if err != nil {
		return err
	}
	if tip, exists := target[defaultBranch]; exists && !known[tip] {
		shared, err := m.sharedHistory(ctx, tip)
		if err != nil {
			return err
		}
		maps.Copy(known, shared)
	}
	slices.SortFunc(m.wanted, func(a, b git.Ref) int { return strings.Compare(a.Name, b.Name) })
	var tips []git.ID
	header := bufio.NewWriter(w) // Flush reports a failed write.
	fmt.Fprint(header, push.BundleSignature(m.wanted[0].ID.Hash()))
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

func (m *importer) sendBundle(ctx context.Context, since wal.Position, ticket string, bundle io.Reader) (wal.Position, error) {
	m.done.DefaultBranch = m.source.defaultBranch
	query := url.Values{"default_branch": {m.done.DefaultBranch}, "admit": {strings.Join(m.Admit, ",")}, "since": {fmt.Sprint(since)}}
	query.Set("ticket", ticket)
	if m.Again != 0 {
		query.Set("again", fmt.Sprint(m.Again))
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
