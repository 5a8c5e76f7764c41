package retry

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// A cephDriver confirms both a completion and an abort that race, and loses the object's parts.
type cephDriver struct {
	Driver
	// completing runs in the middle of the first completion.
	completing       func(bucket.Upload)
	aborted, isWhole bool
}

func (d *cephDriver) Begin(_ context.Context, _ *Attempt, key string, _ bucket.Tag) (bucket.Upload, error) {
	d.aborted = false
	return bucket.Upload{Key: key, Begun: time.Now()}, nil
}

func (*cephDriver) PutPart(context.Context, *Attempt, bucket.Upload, int, *io.SectionReader) (bucket.Version, error) {
	return "part", nil
}

func (d *cephDriver) Abort(context.Context, *Attempt, bucket.Upload) error {
	d.aborted = true
	return nil
}

func (d *cephDriver) Complete(_ context.Context, _ *Attempt, upload bucket.Upload, _ []bucket.Version) error {
	if meanwhile := d.completing; meanwhile != nil {
		d.completing = nil
		meanwhile(upload)
	}
	d.isWhole = !d.aborted
	return nil
}

// isLostToRule pauses a writer as it completes an upload. Then the store applies a rule that aborts uploads of some days.
func isLostToRule(t *testing.T, pause time.Duration, days int) bool {
	driver := new(cephDriver)
	synctest.Test(t, func(t *testing.T) {
		b := Wrap(driver)
		driver.completing = func(upload bucket.Upload) {
			time.Sleep(pause)
			driver.aborted = time.Since(upload.Begun) > time.Duration(days)*24*time.Hour
		}
		body := make([]byte, bucket.PartBytes+1)
		if err := b.Put(t.Context(), "key", bytes.NewReader(body), int64(len(body))); err != nil {
			t.Fatal(err)
		}
	})
	return !driver.isWhole
}

func TestUploadOfAnyAgeOutlastsEveryLifecycleRuleThatIsAccepted(t *testing.T) {
	for days := 1; days < 10; days++ {
		isAccepted := bucket.Rules{Lifecycle: []bucket.LifecycleRule{{Aborts: true, AbortDays: days}}}.Check() == nil
		for pause := time.Hour; isAccepted && pause < 14*24*time.Hour; pause += 24 * time.Hour {
			if isLostToRule(t, pause, days) {
				t.Errorf("under a rule of %d days, an upload that took %v was confirmed, and its parts are gone", days, pause)
			}
		}
	}
}
