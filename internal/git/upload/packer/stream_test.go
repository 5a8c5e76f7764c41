package packer

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
)

func TestTrailerCoversWhatWasHashedWhileItWasSent(t *testing.T) {
	var sent bytes.Buffer
	err := writePack(hashtest.Hash, &sent, 1, func(out *stream) (err error) {
		out.summer.isJoining = true
		buffer, random := make([]byte, 2*besideBytes), rand.NewChaCha8([32]byte{})
		for _, size := range []int{len(buffer), 100, len(buffer), len(buffer) - 1, 7} {
			_, _ = random.Read(buffer) // A join uses its buffer again at once.
			if _, err = out.Write(buffer[:size]); err != nil {
				break
			}
		}
		return err
	})
	sum, end := hashtest.Hash.New(), sent.Len()-hashtest.Hash.Size()
	sum.Write(sent.Bytes()[:end])
	if err != nil || !bytes.Equal(sum.Sum(nil), sent.Bytes()[end:]) {
		t.Errorf("the trailer of %d bytes is wrong: %v", end, err)
	}
}
