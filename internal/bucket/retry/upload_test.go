package retry

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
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

func (*cephDriver) ReadAt(context.Context, *Attempt, string, []byte, int64) (bucket.Tag, error) {
	return "", Final(bucket.ErrNotFound)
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

// isLostToSweep pauses a writer as it completes an upload. Then comes a sweep, whose clock is ahead by skew.
func isLostToSweep(t *testing.T, pause, skew time.Duration) bool {
	driver := new(cephDriver)
	synctest.Test(t, func(t *testing.T) {
		b := Wrap(driver)
		driver.completing = func(upload bucket.Upload) {
			time.Sleep(pause)
			driver.aborted = bucket.IsAbandoned(t.Context(), b, upload, time.Now().Add(skew))
		}
		body := make([]byte, bucket.PartBytes+1)
		if err := b.Put(t.Context(), "key", bytes.NewReader(body), int64(len(body))); err != nil {
			t.Fatal(err)
		}
	})
	return !driver.isWhole
}

func TestUploadOfAnyAgeOutlastsASweep(t *testing.T) {
	for pause := time.Hour; pause < 2*bucket.AbandonedAge; pause += 24 * time.Hour {
		if isLostToSweep(t, pause, 0) {
			t.Errorf("an upload that took %v was confirmed, and its parts are gone", pause)
		}
	}
}

// A lifecycle rule of the store that aborts young uploads does the same.
func TestUploadOutlastsASweepWhoseClockHasJumpedByDays(t *testing.T) {
	knownbug.ShowsIf(t, "upload-aborted-as-it-completes", isLostToSweep(t, time.Hour, bucket.AbandonedAge), "a confirmed object has no parts")
}
