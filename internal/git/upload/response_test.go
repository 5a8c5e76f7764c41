package upload

import (
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git/pktline"
)

// A pacedClient reads so many bytes a second.
type pacedClient struct{ rate, last int }

func (c *pacedClient) Write(data []byte) (int, error) {
	c.last = len(data)
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(c.rate))
	return len(data), nil
}

func TestOnlyAFastClientKeepsTheLargeBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rate, want := range map[int]int{fastBytes / 2: slowResponseBytes, 100 * fastBytes: responseBytes} {
			client := &pacedClient{rate: rate}
			r := newResponse(client)
			r.beginPack(pktline.MaxPacketBytes, true)
			r.timer.Stop() // Its wait for the lock would stop the fake clock.
			_, _ = r.Write(make([]byte, 4*fastBytes))
			if cap(r.buffer) != want || client.last < want-lineBytes {
				t.Errorf("at %d bytes a second, the buffer has %d and the last write %d; want %d", rate, cap(r.buffer), client.last, want)
			}
			if err := r.close(nil); err != nil {
				t.Error(err)
			}
		}
	})
}
