package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// FormatPath is where [ServeFormat] must be mounted, from the moment that the port is open.
	FormatPath   = PathPrefix + "format"
	formatHeader = "Kedge-Format"

	formatTimeout = 5 * time.Second
	formatsAtOnce = 64
)

// ErrOlderServer means that a server of an earlier release may be running on the bucket.
var ErrOlderServer = errors.New("a server of an earlier release")

// A Reader is a server that has an entry in the bucket. One that was killed keeps it until a peer finds that out.
type Reader struct {
	Member
	// Format is the newest that it can read.
	Format wal.Format
}

// Readers returns all but those that an operator has called stopped.
func Readers(ctx context.Context, b bucket.Bucket) (readers []Reader, _ error) {
	listed, err := bucket.ListAll(ctx, b, membersPrefix)
	d := directory{bucket: b}
	for _, info := range listed {
		if e, _, err := d.readEntry(ctx, info.Key); err == nil && !e.Stopped {
			readers = append(readers, Reader{Member: e.member(), Format: max(e.Format, legacy.Oldest)})
		} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	return readers, err
}

// ServeFormat tells [CheckNoneOlder] that this build has taken over an address.
func ServeFormat(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set(formatHeader, fmt.Sprint(wal.NewestFormat))
	w.WriteHeader(http.StatusNoContent)
}

// CheckNoneOlder fails with [ErrOlderServer] unless the address of each older server shows that it has stopped.
// Silence does not, since the server may be paused or cut off. Config and dial may be nil.
func CheckNoneOlder(ctx context.Context, b bucket.Bucket, config *tls.Config, dial Dialer) error {
	readers, err := Readers(ctx, b)
	if err != nil {
		return err
	}
	transport := &http.Transport{DialContext: dial.within(dialTimeout), TLSClientConfig: config.Clone(), DisableKeepAlives: true}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(formatsAtOnce)
	for _, r := range readers {
		if r.Format < wal.NewestFormat {
			group.Go(func() error { return r.checkStopped(ctx, transport) })
		}
	}
	return group.Wait()
}

func (r Reader) checkStopped(ctx context.Context, transport http.RoundTripper) error {
	ctx, cancel := context.WithTimeout(ctx, formatTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+FormatPath, nil)
	if err != nil {
		return err
	}
	answer, err := transport.RoundTrip(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	advice := fmt.Sprintf("stop it, or if it has stopped, run: kedge bucket format BUCKET-URL %d --stopped %s", wal.NewestFormat, r.Name)
	if err != nil {
		return fmt.Errorf("%w, %s, may still be running at %s (%s); %s", ErrOlderServer, r.Name, r.URL, err.Error(), advice)
	}
	defer answer.Body.Close()
	if format, _ := strconv.Atoi(answer.Header.Get(formatHeader)); format < int(wal.NewestFormat) {
		return fmt.Errorf("%w, %s, is still running at %s; %s", ErrOlderServer, r.Name, r.URL, advice)
	}
	return nil
}
