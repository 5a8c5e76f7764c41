package admin

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"slices"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
)

const (
	pageEvents = 1000
	// followWait is shorter than a proxy's usual idle timeout.
	followWait = "25s"
)

// LogOptions select events.
type LogOptions struct {
	Repo wal.Repo
	// Ref, unless empty, is a ref's name, or a prefix followed by "*".
	Ref string
	// Since, unless nil, is the position after which to begin.
	Since *wal.Position
	// Limit, unless zero, keeps the first events after Since, or else the latest.
	Limit int
	// Follow goes on with new events until the context ends.
	Follow   bool
	Progress func(string)
}

// Log calls show with each selected event, oldest first.
func (r *Remote) Log(ctx context.Context, o LogOptions, show func(browse.Event) error) error {
	f := &eventReader{LogOptions: o, remote: r, show: show}
	if o.Since != nil {
		f.after = *o.Since
	} else if o.Limit > 0 {
		if err := f.skipToLatest(ctx); err != nil {
			return err
		}
	}
	if !o.Follow {
		return f.read(ctx)
	}
	return retry(ctx, o.Progress, func() int { return f.pages }, f.read)
}

// An eventReader reads a repository's events, and remembers how far it has got.
type eventReader struct {
	LogOptions
	remote *Remote
	show   func(browse.Event) error

	after        wal.Position
	pages, shown int
}

// skipToLatest moves to just before the last Limit events.
func (f *eventReader) skipToLatest(ctx context.Context) error {
	seen := 0
	for event, err := range f.remote.newestFirst(ctx, f.Repo, f.Ref, f.Limit) {
		if err != nil {
			return err
		}
		seen++
		if seen == f.Limit {
			f.after = event.Position - 1
			break
		}
	}
	return nil
}

func (f *eventReader) read(ctx context.Context) error {
	for {
		query := url.Values{"ref": {f.Ref}, "limit": {fmt.Sprint(pageEvents)}}
		if f.after > 0 {
			query.Set("after", fmt.Sprint(f.after))
		}
		if f.Follow && f.pages > 0 {
			query.Set("wait", followWait)
		}
		page, err := f.remote.Events(ctx, string(f.Repo), query)
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			if err := f.show(event); err != nil {
				return err
			}
			f.shown++
			if f.shown == f.Limit && !f.Follow {
				return nil
			}
		}
		f.after, f.pages = page.Cursor, f.pages+1
		if !page.More && !f.Follow {
			return nil
		}
	}
}

// newestFirst yields the retained events that concern a ref, and stops after an error. It asks for as many at a time as are expected to do.
func (r *Remote) newestFirst(ctx context.Context, repo wal.Repo, ref string, expected int) iter.Seq2[browse.Event, error] {
	return func(yield func(browse.Event, error) bool) {
		query := url.Values{"ref": {ref}, "order": {"desc"}, "limit": {fmt.Sprint(min(expected, pageEvents))}}
		for page := (api.Events{More: true}); page.More; query.Set("before", fmt.Sprint(page.Cursor)) {
			var err error
			if page, err = r.Events(ctx, string(repo), query); err != nil {
				yield(browse.Event{}, err)
				return
			}
			if slices.ContainsFunc(page.Events, func(e browse.Event) bool { return !yield(e, nil) }) {
				return
			}
		}
	}
}
