package api

import (
	"strconv"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

const (
	defaultPageItems = 100
	maxPageItems     = 1000
	// A ref or a tree's entry costs so little that the wait for a page's read of the index would be most of the time.
	maxPageRefs    = 10_000
	maxPageEntries = 50_000
)

// A Page is what every listing of a repository starts with.
type Page struct {
	Position wal.Position `json:"position"`
	// Next, unless empty, is the "after" of the next page.
	Next string `json:"next,omitempty"`
}

// pageOf makes the last item the cursor of the next page, if there are more.
func pageOf[T any](r *browse.Repository, items []T, more bool, name func(T) string) Page {
	if !more {
		return Page{Position: r.Position}
	}
	return Page{r.Position, cursorOf(name(items[len(items)-1]))}
}

// cursorOf escapes what JSON cannot carry, since a name need not be UTF-8.
func cursorOf(name string) string {
	if quoted := strconv.QuoteToASCII(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}

var errCursor = invalid(`after must be the "next" of an earlier page`)

// after is the inverse of cursorOf.
func (x *exchange) after() string {
	cursor := x.query.Get("after")
	if name, err := strconv.Unquote(cursor); err == nil && cursor[0] == '"' {
		return name
	}
	return cursor
}

// limit returns the size of a page.
func (x *exchange) limit() int { return x.limitUpTo(maxPageItems) }

func (x *exchange) limitUpTo(most int) int {
	n, err := strconv.Atoi(x.query.Get("limit"))
	if err != nil || n <= 0 {
		return defaultPageItems
	}
	return min(n, most)
}

// list keeps an empty list from being written as null.
func list[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
