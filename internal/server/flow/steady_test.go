package flow

import (
	"io"
	"net/http"
	"testing"
	"time"
)

// Buffers that have grown, or a proxy's, take megabytes at once and then nothing until much of that has been read.
func TestSteadyReaderBehindLargeBuffersIsNotCutOff(t *testing.T) {
	const bufferBytes, bytesPerSecond = 2 * mib, 5000
	onSite(t, func(s *site) {
		response, err := http.ReadResponse(s.begin("write=9000000").in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		for range 3 {
			if _, err := io.CopyN(io.Discard, response.Body, bufferBytes); err != nil {
				t.Fatal(err)
			}
			s.pass(bufferBytes * time.Second / bytesPerSecond)
			s.expectOpen(1)
		}
		s.pass(maxSavedTime + StallTime - bufferBytes*time.Second/bytesPerSecond)
		s.expectOpen(0)
	})
}
