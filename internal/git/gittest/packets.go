package gittest

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// Packets splits a server's answer into its packets, each with its length and any newline, so that two servers' can be
// compared. What no two servers share is evened out: a pack becomes "PACK", or "\x01PACK" in a side band, and the
// lines of a shallow boundary are sorted.
func Packets(t testing.TB, answer []byte) (packets []string) {
	t.Helper()
	const bandedPack = "\x01PACK"
	for len(answer) > 0 {
		if bytes.HasPrefix(answer, []byte("PACK")) {
			packets = append(packets, "PACK")
			break
		}
		length, err := strconv.ParseUint(string(answer[:min(4, len(answer))]), 16, 16)
		end := max(int(length), 4)
		if err != nil || end > len(answer) {
			t.Fatalf("after %q, %.40q is no packet", packets, answer)
		}
		packet := string(answer[:end])
		answer = answer[end:]
		switch {
		case slices.Contains(packets, bandedPack) && strings.HasPrefix(packet[4:], "\x01"):
		case packet[4:] == "\x01": // a keep-alive
		case strings.HasPrefix(packet[4:], bandedPack):
			packets = append(packets, bandedPack)
		default:
			packets = append(packets, packet)
		}
	}
	for _, word := range []string{"shallow ", "unshallow "} {
		has := func(packet string) bool { return strings.HasPrefix(packet[4:], word) }
		first := max(0, slices.IndexFunc(packets, has))
		end := first
		for end < len(packets) && has(packets[end]) {
			end++
		}
		slices.Sort(packets[first:end])
	}
	return packets
}
