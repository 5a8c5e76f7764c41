package admin

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/git"
)

const (
	// refusedListingGap is the pause after a host has refused to list its refs for a push.
	refusedListingGap = 10 * time.Minute
	// listingRetries follow a failure that may pass. The pass then goes on, since a read-only host may fail so for good.
	listingRetries = 2
)

var (
	// outage matches what Git and SSH say of a host that is out of reach or busy, unless lastingStatus matches too.
	outage        = regexp.MustCompile(`unable to access|ssh: |Connection (reset|closed|timed out)`)
	lastingStatus = regexp.MustCompile(`returned error: (40[0-79]|41\d|42[0-8]|4[3-9]\d|501)`)
)

func isOutage(err error) bool {
	return err != nil && outage.MatchString(err.Error()) && !lastingStatus.MatchString(err.Error())
}

// askAsPush brings shownToPush up to date, if it can. A host may count refusals as an attack, so after one it is left in peace for a while.
// A Kedge shows a push no more than a fetch.
func (o *origin) askAsPush(ctx context.Context, unlisted plan) {
	if time.Now().Before(o.nextAskAsPush) || o.credentials.areToken {
		return
	}
	shown, err := o.namesForPush(ctx)
	for i := 0; i < listingRetries && isOutage(err); i++ {
		clock.Sleep(ctx, firstPause<<i)
		shown, err = o.namesForPush(ctx)
	}
	switch {
	case err == nil:
		o.outageGap = 0
		o.shownToPush = unlisted.without(func(ref git.Ref) bool { return !shown[ref.Name] })
	case isOutage(err), isTransient(err):
		o.nextAskAsPush = time.Now().Add(o.outageGap)
		o.outageGap = min(2*o.outageGap+firstPause, refusedListingGap)
	default:
		o.nextAskAsPush = time.Now().Add(refusedListingGap)
	}
}

// hiddenPath is that of a file with the names of shownToPush, if there are any.
func (o *origin) hiddenPath() string { return o.cache.beside(".hidden") }

// recallHidden reads that file, and drops the refs that are listed again.
func (o *origin) recallHidden() error {
	names, err := os.ReadFile(o.hiddenPath())
	if err == nil {
		o.shownToPush = nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range strings.Lines(string(names)) {
		o.shownToPush = append(o.shownToPush, git.Ref{Name: strings.TrimSuffix(line, "\n")})
	}
	o.shownToPush = o.shownToPush.without(func(ref git.Ref) bool { return !o.refs[ref.Name].IsZero() })
	return o.recordHidden()
}

func (o *origin) recordHidden() error {
	path := o.hiddenPath()
	if len(o.shownToPush) == 0 {
		return os.RemoveAll(path)
	}
	var names []byte
	for _, ref := range o.shownToPush {
		names = append(names, ref.Name+"\n"...)
	}
	return replaceFile(path, names)
}
