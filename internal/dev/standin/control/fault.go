package control

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// An Op is a class of S3 requests.
type Op string

// The operations that the store tells apart.
const (
	Get      Op = "get"
	Head     Op = "head"
	List     Op = "list" // of objects or of unfinished uploads
	Put      Op = "put"
	Swap     Op = "swap"   // a put with If-Match or If-None-Match, and without the tag that the write of a file has
	Delete   Op = "delete" // of one key or a batch
	Begin    Op = "begin"  // this and the rest are the steps of a multipart upload
	Part     Op = "part"
	Complete Op = "complete"
	Abort    Op = "abort"
)

// Reads and Writes together are all the operations.
var (
	Reads  = []Op{Get, Head, List}
	Writes = []Op{Put, Swap, Delete, Begin, Part, Complete, Abort}
)

// A Kind is a way for a request to go wrong.
type Kind string

// With these kinds the request has no effect.
const (
	Error    Kind = "error"    // 500 InternalError
	Throttle Kind = "throttle" // 503 SlowDown
	Conflict Kind = "conflict" // 409 ConditionalRequestConflict; strikes only swaps
	Cut      Kind = "cut"      // the connection closes at once
	Hang     Kind = "hang"     // silence until the fault is removed, then as Cut
)

// With these kinds the request takes effect, even if its client has left.
const (
	Slow      Kind = "slow"       // it takes Delay longer
	LoseReply Kind = "lose-reply" // it takes effect; after Delay the connection closes
	Late      Kind = "late"       // the connection closes; after Delay it takes effect
	Hold      Kind = "hold"       // it waits for the fault's removal, then takes effect
	HoldReply Kind = "hold-reply" // it takes effect; its reply waits for the removal
)

// These kinds are what Ceph was seen to do. When it is full, it does Hold to writes.
const (
	BareTags   Kind = "bare-tags"   // 412 for an If-Match that has quotes
	LoserError Kind = "loser-error" // 500 in place of a swap's 412
	Quota      Kind = "quota"       // 403 QuotaExceeded for whatever would store bytes
	KeepUpload Kind = "keep-upload" // a completed upload stays listed, and aborting it destroys the object
)

var kinds = []Kind{Error, Throttle, Conflict, Cut, Hang, Slow, LoseReply, Late, Hold, HoldReply, BareTags, LoserError, Quota, KeepUpload}

// A Fault strikes the requests that match all of its non-zero conditions. A
// request is struck by one fault at most: the oldest that matches.
type Fault struct {
	Kind Kind `json:"kind"`
	// Client is an access key id.
	Client string `json:"client,omitempty"`
	Ops    []Op   `json:"ops,omitempty"`
	// Key is a substring of "BUCKET/KEY". A listing's key is its prefix, and
	// a batch delete matches if any of its keys does.
	Key string `json:"key,omitempty"`
	// Probability is the chance of striking a matching request. Zero means 1.
	Probability float64 `json:"probability,omitempty"`
	// Count is the most requests to strike. Zero means no limit.
	Count int      `json:"count,omitempty"`
	Delay Duration `json:"delay,omitempty"`
}

// A FaultID names a fault that was added to a running store.
type FaultID int64

// FaultStatus is what a fault has done so far.
type FaultStatus struct {
	ID    FaultID `json:"id"`
	Fault Fault   `json:"fault"`
	// Struck counts requests. One that is struck by HoldReply or LoseReply
	// counts only once it has taken effect.
	Struck int `json:"struck"`
	// LastKey is the "BUCKET/KEY" of the request struck last.
	LastKey string `json:"last_key,omitempty"`
}

// Validate catches a fault that could never do what its author meant.
func (f Fault) Validate() error {
	if !slices.Contains(kinds, f.Kind) {
		return fmt.Errorf("fault kind %q is not one of %v", f.Kind, kinds)
	}
	for _, op := range f.Ops {
		if !slices.Contains(Reads, op) && !slices.Contains(Writes, op) {
			return fmt.Errorf("operation %q is not one of %v", op, slices.Concat(Reads, Writes))
		}
	}
	if !(f.Probability >= 0 && f.Probability <= 1) || f.Count < 0 || f.Delay < 0 {
		return errors.New("probability must be from 0 to 1, and count and delay not negative")
	}
	return nil
}

// ParseFault reads a fault as written on the command line, such as
// "late,ops=put+swap,probability=0.01,delay=2s".
func ParseFault(text string) (Fault, error) {
	fields := strings.Split(text, ",")
	f := Fault{Kind: Kind(fields[0])}
	for _, field := range fields[1:] {
		if err := f.set(field); err != nil {
			return Fault{}, fmt.Errorf("fault setting %q: %w", field, err)
		}
	}
	return f, f.Validate()
}

func (f *Fault) set(field string) (err error) {
	switch name, value, _ := strings.Cut(field, "="); name {
	case "client":
		f.Client = value
	case "key":
		f.Key = value
	case "ops":
		for op := range strings.SplitSeq(value, "+") {
			f.Ops = append(f.Ops, Op(op))
		}
	case "probability":
		f.Probability, err = strconv.ParseFloat(value, 64)
	case "count":
		f.Count, err = strconv.Atoi(value)
	case "delay":
		err = f.Delay.UnmarshalText([]byte(value))
	default:
		err = errors.New("want client, ops, key, probability, count or delay")
	}
	return err
}
