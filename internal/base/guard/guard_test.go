package guard_test

import (
	"bytes"
	"errors"
	"hash/crc32"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/guard"
)

func TestFailuresAreLoggedAndCounted(t *testing.T) {
	var logged bytes.Buffer
	guard.LogTo(slog.New(slog.NewTextHandler(&logged, nil)))
	file, err := os.Create(filepath.Join(t.TempDir(), "empty"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 1<<16, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Munmap(mapped)
	bugs, badPages := guard.Bugs(), guard.BadPages()
	err = guard.Run(func() error { crc32.ChecksumIEEE(mapped); return nil })
	if !errors.Is(err, guard.ErrBadPage) || guard.BadPages() != badPages+1 {
		t.Errorf("a bad page gave %v", err)
	}

	for _, cause := range []any{"out of cheese", http.ErrAbortHandler} {
		func() {
			defer func() {
				if got, _ := recover().(error); !errors.Is(got, http.ErrAbortHandler) {
					t.Errorf("after %v, the request ended with %v", cause, got)
				}
			}()
			guard.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(cause) })).ServeHTTP(httptest.NewRecorder(), new(http.Request))
		}()
	}
	if guard.Bugs() != bugs+1 || !strings.Contains(logged.String(), "out of cheese") {
		t.Errorf("%d panics were counted, and the log has %q", guard.Bugs()-bugs, logged.String())
	}
}
