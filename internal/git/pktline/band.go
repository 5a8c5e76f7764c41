package pktline

// A Band is one of the streams that share a side-band connection.
type Band byte

// The three bands.
const (
	BandData     Band = 1 // a pack, or a push's report
	BandProgress Band = 2 // text that the client shows after "remote: "
	BandError    Band = 3 // text that the client shows before it gives up
)

// KeepAlive is an empty packet on BandData, which clients ignore.
const KeepAlive = "0005\x01"

// MaxBandBytes is the most that one packet carries on a band.
const MaxBandBytes = MaxDataBytes - 1

// AppendBand appends as many packets on band as it takes to carry data, for a
// client that asked for side-band-64k.
func AppendBand[T string | []byte](dst []byte, band Band, data T) []byte {
	for len(data) > 0 {
		start, n := len(dst), min(len(data), MaxBandBytes)
		dst = append(Begin(dst), byte(band))
		dst = End(append(dst, data[:n]...), start)
		data = data[n:]
	}
	return dst
}
