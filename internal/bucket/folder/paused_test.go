package folder

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
)

func TestWriterThatIsPausedStopsNoOther(t *testing.T) {
	var wrong error
	synctest.Test(t, func(t *testing.T) {
		f, err := Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		err = f.locked(t.Context(), "index", func() error {
			// The first writer stands still here, for as long as a push may take.
			ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
			defer cancel()
			_, wrong = f.Swap(ctx, "index", bucket.Absent, []byte("another's"))
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	knownbug.Shows(t, "paused-writer-holds-folder-lock", wrong)
}
