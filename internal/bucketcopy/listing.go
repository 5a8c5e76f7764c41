package bucketcopy

import (
	"context"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
)

const (
	pageKeys = 1000
	// pastNames sorts after every character of Kedge's keys.
	pastNames = "~"
)

// A pair is a key as the source and the copy have it. A bucket that lacks it has the zero Info.
type pair struct {
	key      string
	from, to bucket.Info
}

// A span is the keys under a prefix that sort after one key, and up to another unless that is empty.
type span struct {
	prefix, after, through string
	// except has the prefixes to leave out.
	except []string
}

// cut divides a span at those of some sorted keys that are in it.
func (s span) cut(keys []string) (spans []span) {
	for _, key := range keys {
		if strings.HasPrefix(key, s.prefix) && prefixAmong(s.except, key) == "" {
			part := s
			part.through, s.after = key, key
			spans = append(spans, part)
		}
	}
	return append(spans, s)
}

// A pageEnd is the last key of a page, and how many that had.
type pageEnd struct {
	key  string
	keys int
}

// cutsOf returns the keys that divide a listing into spans of about spanKeys.
func cutsOf(pages []pageEnd) (cuts []string) {
	slices.SortFunc(pages, func(a, b pageEnd) int { return strings.Compare(a.key, b.key) })
	uncut := 0
	for _, page := range pages {
		uncut += page.keys
		if uncut >= spanKeys {
			cuts, uncut = append(cuts, page.key), 0
		}
	}
	return cuts
}

func prefixAmong(prefixes []string, key string) string {
	for _, prefix := range prefixes {
		if strings.HasPrefix(key, prefix) {
			return prefix
		}
	}
	return ""
}

// pairs lists a span of both buckets, a page at a time. It ends at the first error.
func (c *Copier) pairs(ctx context.Context, s span) iter.Seq2[[]pair, error] {
	return func(yield func([]pair, error) bool) {
		for {
			var (
				pages [2][]bucket.Info
				lists errgroup.Group
			)
			for i, b := range []bucket.Bucket{c.From, c.To} {
				lists.Go(func() (err error) {
					pages[i], err = b.List(ctx, s.prefix, s.after, pageKeys)
					return err
				})
			}
			if err := lists.Wait(); err != nil {
				yield(nil, err)
				return
			}
			end := s.through // Both pages are complete up to here.
			for _, page := range pages {
				if len(page) == pageKeys && (end == "" || page[pageKeys-1].Key < end) {
					end = page[pageKeys-1].Key
				}
			}
			isOutside := func(p pair) bool { return (end != "" && p.key > end) || prefixAmong(s.except, p.key) != "" }
			if !yield(slices.DeleteFunc(merge(pages[0], pages[1]), isOutside), nil) || end == s.through {
				return
			}
			s.after = end
			if prefix := prefixAmong(s.except, end); prefix != "" {
				s.after = max(end, prefix+pastNames)
			}
		}
	}
}

func merge(from, to []bucket.Info) []pair {
	pairs := make([]pair, 0, len(from))
	for _, o := range from {
		for ; len(to) > 0 && to[0].Key < o.Key; to = to[1:] {
			pairs = append(pairs, pair{key: to[0].Key, to: to[0]})
		}
		p := pair{key: o.Key, from: o}
		if len(to) > 0 && to[0].Key == o.Key {
			p.to, to = to[0], to[1:]
		}
		pairs = append(pairs, p)
	}
	for _, o := range to {
		pairs = append(pairs, pair{key: o.Key, to: o})
	}
	return pairs
}
