package scratch

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/iotest"

	"kedge.dev/kedge/internal/base/cost"
)

type diskOf struct {
	cost.Free
	freeBytes int64
}

func (d *diskOf) AddDisk(bytes int64) error {
	if bytes > d.freeBytes {
		return cost.ErrDiskFull
	}
	d.freeBytes -= bytes
	return nil
}

func TestBodyComesWholeWhateverTheDiskTakes(t *testing.T) {
	content := make([]byte, 1<<20+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, dir := range []string{t.TempDir(), filepath.Join(t.TempDir(), "gone")} {
		for _, freeBytes := range []int64{0, 300 << 10, 2 << 20} {
			for _, size := range []int{0, shortBodyBytes - 1, shortBodyBytes, 4 * blockBytes, len(content)} {
				read := func(body io.Reader) ([]byte, error) {
					ctx := cost.With(t.Context(), &diskOf{freeBytes: freeBytes})
					space := NewSpaceFor(ctx, func() string { return dir }, 2<<20)
					defer space.Close()
					whole, err := space.AwaitWhole(ctx, body, 4)
					if err != nil {
						return nil, err
					}
					return io.ReadAll(whole)
				}
				// Only long reads make the disk fill up in the middle of one.
				for _, body := range []io.Reader{bytes.NewReader(content[:size]), iotest.DataErrReader(bytes.NewReader(content[:size]))} {
					if got, err := read(body); err != nil || !bytes.Equal(got, content[:size]) {
						t.Errorf("with %d bytes of disk: got %d bytes, %v; want the %d that were sent", freeBytes, len(got), err, size)
					}
				}
				cut := io.MultiReader(bytes.NewReader(content[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
				if _, err := read(cut); !errors.Is(err, io.ErrUnexpectedEOF) {
					t.Errorf("with %d bytes of disk, a body that is cut after %d gave %v", freeBytes, size, err)
				}
			}
		}
	}
}
