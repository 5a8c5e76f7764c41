package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"
)

// Import and export make more requests than a limit on their rate may allow at once. To begin again would make
// as many, so each request waits by itself: up to maxRateWaits times, for as long as it is told if that is at most maxRateWait.
const (
	maxRateWaits = 60
	maxRateWait  = 30 * time.Second
)

// patient returns a Remote whose requests wait out a limit on their rate.
func (r *Remote) patient() *Remote {
	patient := *r
	patient.HTTP = &http.Client{Transport: patientTransport{http.DefaultTransport}}
	return &patient
}

type patientTransport struct{ next http.RoundTripper }

func (p patientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	repeatable := request.Body == nil || request.Body == http.NoBody || request.GetBody != nil
	for waits := 0; ; waits++ {
		answer, err := p.next.RoundTrip(request)
		if err != nil || answer.StatusCode != http.StatusTooManyRequests || !repeatable {
			return answer, err
		}
		if !waitAsTold(request.Context(), answer.Header.Get("Retry-After")+"s", waits) {
			return answer, nil
		}
		answer.Body.Close()
		request = request.Clone(request.Context())
		if request.GetBody != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// pushPatiently is for a push, whose refusal has only words.
func pushPatiently(ctx context.Context, push func() error) error {
	for waits := 0; ; waits++ {
		err := push()
		if !errors.Is(err, errRefused) {
			return err
		}
		_, told, _ := strings.Cut(err.Error(), "; try again in ")
		if !waitAsTold(ctx, told, waits) {
			return err
		}
	}
}

// waitAsTold reports whether it has waited.
func waitAsTold(ctx context.Context, told string, waits int) bool {
	wait, err := time.ParseDuration(told)
	if err != nil || wait > maxRateWait || waits == maxRateWaits {
		return false
	}
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}
