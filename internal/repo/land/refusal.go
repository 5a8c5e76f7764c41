package land

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/wal"
)

// maxRefusalBytes bounds the reason and the paths of a refusal, since it may be logged.
const maxRefusalBytes = 8 << 10

// A Refusal says why a landing changed nothing.
type Refusal struct {
	// Verdict has a position only if the refusal was logged.
	Verdict wal.Verdict
	Reason  string
	// Paths are those in conflict, or the first of them if they are many.
	Paths []string
}

func (r *Refusal) Error() string { return r.Reason }

func refusal(code wal.Code) *Refusal {
	return &Refusal{Verdict: wal.Verdict{Code: code}, Reason: code.String()}
}

func unlandable(format string, args ...any) *Refusal {
	return &Refusal{Verdict: wal.Verdict{Code: wal.Unlandable}, Reason: fmt.Sprintf(format, args...)}
}

func conflict(paths []string) *Refusal {
	r, room := refusal(wal.Conflict), maxRefusalBytes
	for _, name := range paths {
		room -= len(name) + 1
		if room >= 0 {
			r.Paths = append(r.Paths, name)
		}
	}
	return r
}

// encode returns the details of a refusal as they are logged.
func (r *Refusal) encode() []byte {
	if len(r.Paths) == 0 && r.Reason == r.Verdict.Code.String() {
		return nil
	}
	return []byte(strings.Join(slices.Concat([]string{r.Reason[:min(len(r.Reason), maxRefusalBytes)]}, r.Paths), "\x00"))
}

// text returns the reason and the paths, for the event of a landing that has waited.
func (r *Refusal) text() string {
	reason := r.Reason[:min(len(r.Reason), maxRefusalBytes)]
	if len(r.Paths) == 0 {
		return reason
	}
	return reason + ": " + strings.Join(r.Paths, ", ")
}

// RefusalOf returns the refusal in a receipt.
func RefusalOf(receipt *wal.Receipt) *Refusal {
	details := strings.Split(string(receipt.Refusal), "\x00")
	return &Refusal{Verdict: receipt.Verdict, Reason: cmp.Or(details[0], receipt.Verdict.Code.String()), Paths: details[1:]}
}
