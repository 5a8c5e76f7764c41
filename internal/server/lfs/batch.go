package lfs

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	// Stock clients ask about 100 objects at a time.
	maxBatchObjects = 1000
	maxBatchBytes   = 256 << 10
	// batchLookups bounds the storage requests that one batch makes at once.
	batchLookups = 16
)

type batchRequest struct {
	Operation string    `json:"operation"`
	Transfers []string  `json:"transfers"`
	HashAlgo  string    `json:"hash_algo"`
	Objects   []pointer `json:"objects"`
}

type pointer struct {
	OID  string `json:"oid"`
	Size int64  `json:"size"`
}

type batchAnswer struct {
	Transfer string   `json:"transfer"`
	Objects  []advice `json:"objects"`
}

// An advice says what to do about one object: nothing, if it has neither actions
// nor an error.
type advice struct {
	pointer
	Authenticated bool              `json:"authenticated,omitempty"`
	Actions       map[string]action `json:"actions,omitempty"`
	Error         *objectError      `json:"error,omitempty"`
}

type action struct {
	Href   string            `json:"href"`
	Header map[string]string `json:"header,omitempty"`
}

type objectError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func readBatch(body io.Reader) (*batchRequest, error) {
	b := new(batchRequest)
	switch err := json.NewDecoder(io.LimitReader(body, maxBatchBytes)).Decode(b); {
	case err != nil:
		return nil, refuse(http.StatusBadRequest, "a batch must be JSON, of at most %d bytes: %v", maxBatchBytes, err)
	case len(b.Objects) > maxBatchObjects:
		return nil, refuse(http.StatusRequestEntityTooLarge, "ask about at most %d objects at a time", maxBatchObjects)
	case b.Operation != "upload" && b.Operation != "download":
		return nil, refuse(http.StatusUnprocessableEntity, "the operation must be upload or download")
	case len(b.Transfers) > 0 && !slices.Contains(b.Transfers, "basic"):
		return nil, refuse(http.StatusUnprocessableEntity, "only the basic transfer is supported")
	case b.HashAlgo != "" && b.HashAlgo != "sha256":
		return nil, refuse(http.StatusConflict, "only sha256 is supported")
	}
	return b, nil
}

// admitBatch needs the body to know what access to ask for. It waits for one only
// from a reader, and counts the wait against that reader's share of the server.
func (x *exchange) admitBatch() (*batchRequest, error) {
	if err := x.admit(auth.Read); err != nil {
		return nil, err
	}
	leave, err := x.Lanes.Open.Enter(x.r.Context(), x.caller.Account())
	if err != nil {
		return nil, err
	}
	defer leave()
	request, err := readBatch(promptBody{x})
	if err != nil || request.Operation != "upload" {
		return request, err
	}
	reader := x.caller
	defer reader.Close()
	return request, x.admit(auth.Write)
}

func (x *exchange) batch() error {
	if kind, _, _ := mime.ParseMediaType(x.r.Header.Get("Content-Type")); kind != mediaType {
		return refuse(http.StatusUnsupportedMediaType, "the Content-Type must be %s", mediaType)
	}
	request, err := x.admitBatch()
	if err != nil {
		return err
	}
	take := x.shelfToRead
	if request.Operation == "upload" {
		take = x.shelfToWrite
	}
	leave, err := x.Lanes.Light.Enter(x.r.Context(), x.caller.Account())
	if err != nil {
		return err
	}
	defer leave()
	shelf, err := take(x.r.Context())
	if err != nil {
		return err
	}

	answer := batchAnswer{Transfer: "basic", Objects: make([]advice, len(request.Objects))}
	group, ctx := errgroup.WithContext(x.r.Context())
	group.SetLimit(batchLookups)
	for i, p := range request.Objects {
		group.Go(func() (err error) {
			answer.Objects[i], err = x.advise(ctx, shelf, request.Operation, p)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	x.reply(http.StatusOK, answer)
	return nil
}

func (x *exchange) advise(ctx context.Context, s shelf, operation string, p pointer) (advice, error) {
	refused := func(code int, format string, args ...any) (advice, error) {
		return advice{pointer: p, Error: &objectError{code, fmt.Sprintf(format, args...)}}, nil
	}
	if !validOID(p.OID) || p.Size < 0 {
		return refused(http.StatusUnprocessableEntity, "malformed oid or size")
	}
	stored, found, err := s.find(ctx, p.OID)
	switch {
	case err != nil:
		return advice{}, err
	case found && stored.Size != p.Size:
		return refused(http.StatusUnprocessableEntity, "the object has %d bytes, not %d", stored.Size, p.Size)
	case found && operation == "upload":
		return advice{pointer: p}, nil
	case !found && operation == "download":
		return refused(http.StatusNotFound, "the object was never uploaded; its owner can run: git lfs push --all")
	case !found && p.Size > s.maxBytes:
		return refused(http.StatusUnprocessableEntity, "the object is over the limit of %d bytes", s.maxBytes)
	}
	return advice{pointer: p, Authenticated: true, Actions: map[string]action{operation: x.actionFor(p.OID)}}, nil
}

// actionFor sends the client back the way it came, with the token that it brought.
func (x *exchange) actionFor(oid string) action {
	href := url.URL{Scheme: reply.Scheme(x.r), Host: x.r.Host, Path: "/" + string(x.repo) + ".git" + rootPath + "objects/" + oid}
	a := action{Href: href.String()}
	if credentials := x.r.Header.Get("Authorization"); credentials != "" {
		a.Header = map[string]string{"Authorization": credentials}
	}
	return a
}
