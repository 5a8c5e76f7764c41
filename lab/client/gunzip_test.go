package client

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/upload"
)

func TestGunzipGivesTheContentOrFails(t *testing.T) {
	// In the first stream later pieces refer to earlier ones. In the second, the marker is content.
	var flushed, stored bytes.Buffer
	text := strings.Repeat("the same words again, ", 50) + flushMarker
	ordinary, spliced := gzip.NewWriter(&flushed), upload.NewGzipWriter(&stored, nil)
	for range 3 {
		io.WriteString(io.MultiWriter(ordinary, spliced), text)
		ordinary.Flush()
	}
	ordinary.Close()
	spliced.Close()
	read := func(stream []byte) (string, error) {
		r, err := gunzip(bufio.NewReaderSize(bytes.NewReader(stream), maxPieceBytes))
		if err != nil {
			return "", err
		}
		content, err := io.ReadAll(r)
		return string(content), err
	}
	for _, stream := range [][]byte{flushed.Bytes(), stored.Bytes(), flushed.Bytes()} {
		if got, err := read(stream); err != nil || got != strings.Repeat(text, 3) {
			t.Errorf("%d bytes, %v; want %d", len(got), err, 3*len(text))
		}
		damaged := bytes.Clone(stream)
		damaged[len(damaged)-6]++
		for _, bad := range [][]byte{damaged, stream[:len(stream)-1], stream[:len(stream)/2]} {
			if _, err := read(bad); err == nil {
				t.Error("a damaged stream was read to its end")
			}
		}
	}
}
