package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// A Kedge that has gone back to a backup keeps its repositories' ids. Its mirror may have the last copy of what the backup lacks.

const (
	reachedFile = "reached"
	// Only a move or a recovery takes a log to jumpedPosition.
	jumpedPosition = 1e12
)

// hasLost reports whether a position that a Kedge once gave is not of its present log, which has reached now.
func (o *origin) hasLost(ctx context.Context, given, now wal.Position) (bool, error) {
	if given == 0 || given >= now {
		return given > now, nil
	}
	_, err := o.kedge.Events(ctx, string(o.repo), url.Values{"after": {fmt.Sprint(given)}, "limit": {"1"}})
	refusal, refused := errors.AsType[*api.Error](err)
	if err != nil && (!refused || refusal.Status != http.StatusGone) {
		return false, fmt.Errorf("read %s: %w", o.shown, err)
	}
	return refused && strings.Contains(refusal.Message, history.OfAnotherLog), nil
}

// noteReached records the position of another Kedge whose refs are about to be copied.
func (m *Mirror) noteReached() error {
	if m.Other == nil {
		return nil
	}
	return m.cache.replaceFile(reachedFile, fmt.Append(nil, m.from.cursor))
}

// mayHaveRecovered reports whether the other Kedge may have gone back to a backup since the target's refs were copied.
func (m *Mirror) mayHaveRecovered(ctx context.Context) (bool, error) {
	text, err := os.ReadFile(m.cache.path(reachedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	number, _ := strconv.ParseUint(string(text), 10, 64) // A damaged file is as good as none.
	reached := wal.Position(number)
	isLost, err := m.from.hasLost(ctx, reached, m.from.cursor)
	// Another work folder may have copied more. But once this one's position has expired, the log cannot explain honest changes either.
	hasExpired := reached != 0 && reached < m.from.described.Oldest
	return isLost || (m.from.cursor >= jumpedPosition && !hasExpired), err
}

// judgeRecovery holds a plan that would drop what only another Kedge's lost log had.
func (m *Mirror) judgeRecovery(ctx context.Context, p plan) error {
	if m.Other == nil || m.source.ID == "" {
		return nil
	}
	if may, err := m.mayHaveRecovered(ctx); !may || err != nil {
		return err
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(logLookups)
	for _, ref := range p {
		present := git.Ref{Name: ref.Name, ID: m.sender.target[ref.Name]}
		if present.ID.IsZero() || (!ref.ID.IsZero() && m.sender.isBehind(ctx, ref)) {
			continue
		}
		lookups.Go(func() error {
			if had, err := m.from.kedge.once(ctx, m.Repo, present, 0, git.ID{}); had || err != nil {
				return err
			}
			return &hold{refs: p, reason: "the source's retained log lacks this value of " + ref.Name +
				", so it may have gone back to a backup; push what it lacks to it, or give --force to drop that"}
		})
	}
	return lookups.Wait()
}
