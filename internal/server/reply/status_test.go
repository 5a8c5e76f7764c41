package reply_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kedge.dev/kedge/internal/server/reply"
)

func TestValueThatCannotBeWrittenSendsNoSuccess(t *testing.T) {
	sent := httptest.NewRecorder()
	w := reply.NewWriter(sent)
	if err := w.JSON(http.StatusCreated, "application/json", time.Date(50000, 1, 1, 0, 0, 0, 0, time.UTC)); err == nil {
		t.Fatal("a year of five digits was written")
	}
	if err := w.JSON(http.StatusServiceUnavailable, "application/json", "failed"); err != nil || sent.Code != http.StatusServiceUnavailable {
		t.Errorf("the error is sent with the status %d, %v", sent.Code, err)
	}
}
