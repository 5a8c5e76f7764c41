package bucket_test

import (
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// Its status is that of wrong credentials. But it passes, so a starting server should wait.
func TestStoreOverItsQuotaIsNoMistake(t *testing.T) {
	url, store := buckettest.StartStandin(t)
	if _, err := store.AddFault(t.Context(), control.Fault{Kind: control.Quota}); err != nil {
		t.Fatal(err)
	}
	_, err := buckettest.Open(t, url, "a").Swap(t.Context(), "key", bucket.Absent, []byte("1"))
	if advice := bucket.Mistake(err); err == nil || advice != "" {
		t.Errorf("the error %v has the advice %q", err, advice)
	}
}
