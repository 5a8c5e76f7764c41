package smarthttp

import (
	"cmp"
	"io"
	"time"

	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	// listingAge is how long after the arrival of its listing a fetch may use that listing's read.
	listingAge = time.Second
	// maxKeptPrefixBytes bounds the prefixes of a listing that is kept, each counted with the bytes of a string's header.
	maxKeptPrefixBytes = 16 << 10
)

// A fetchListing is what a client's own connection keeps of a listing, until the next request.
type fetchListing struct {
	*access.Listing
	asked    listingKind
	prefixes []string
}

// A listingKind is all but the token and the prefixes that decides which refs a listing shows.
type listingKind struct {
	view    string
	active  bool
	version int
}

func (x *exchange) listingKind() listingKind { return listingKind{x.Route.view, x.active, x.version()} }

// listToFetch is list, and then keeps the listing, unless the client may share its connection among its commands.
func (x *exchange) listToFetch(s access.Confirmed, repo upload.Repository, prefixes []string, write func(io.Writer) error) error {
	err := x.list(s, repo, write)
	c := x.connection()
	if err != nil || c == nil || !keepsConnection(x.r) {
		return err
	}
	const headerBytes = 16
	size := 0
	for _, prefix := range prefixes {
		size += headerBytes + len(prefix)
	}
	if size <= maxKeptPrefixBytes {
		kept := x.caller.KeepListing(s, x.begun.Add(cmp.Or(x.ListingAge, listingAge)))
		c.forFetch.Swap(&fetchListing{kept, x.listingKind(), prefixes}).drop()
	}
	return nil
}

// takeListing returns nil unless the request is the POST of a fetch, and follows its own listing. The result must be dropped.
// Any other request ends the listing.
func (x *exchange) takeListing() *fetchListing {
	c := x.connection()
	if c == nil {
		return nil
	}
	l := c.forFetch.Swap(nil)
	if l != nil && x.Kind() == "fetch" && l.asked == x.listingKind() && l.IsFor(wal.Repo(x.repo), reply.RequestOf(x.r).Token) {
		return l
	}
	l.drop()
	return nil
}

func (l *fetchListing) drop() {
	if l != nil {
		l.Drop()
	}
}

// serveFetch gives a POST its snapshot: that of its listing if it may, and otherwise a new one.
func (x *exchange) serveFetch(request *upload.Request, answer func(access.Confirmed) error) error {
	if x.listed == nil && request.IsIncremental() {
		return x.caller.ServeEarly(x.ctx, x.w, x.draftOf(request), x.answering, answer)
	}
	if x.listed == nil {
		return x.caller.Serve(x.ctx, x.answering, answer)
	}
	return x.caller.ServeListed(x.ctx, x.listed.Listing, func(s access.Confirmed) bool {
		repo, err := x.shown(s, x.listed.prefixes)
		return err == nil && request.AsksOnlyForListed(repo, x.listed.prefixes)
	}, x.answering, answer)
}
