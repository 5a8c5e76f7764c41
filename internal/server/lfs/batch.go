package lfs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	// Stock clients ask about 100 objects at a time.
	maxBatchObjects = 1000
	maxBatchBytes   = 256 << 10
	// A batch and its answer take batchFactor times its length in memory.
	batchFactor = 16
	// maxHostBytes is the longest domain name, with a port. Each link of an answer repeats it.
	maxHostBytes = 260
	// batchLookups bounds the storage requests that one batch makes at once.
	batchLookups = 50
	// batchChecks bounds the objects that one batch reads at once.
	batchChecks = 4
	// recheckTimeout bounds the reading of marked objects, since a client gives the whole batch up after 30 s.
	recheckTimeout = 15 * time.Second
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
	Transfer string         `json:"transfer"`
	Objects  []objectAnswer `json:"objects"`
}

// An objectAnswer says what to do about one object: nothing, if it has neither
// actions nor an error.
type objectAnswer struct {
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
	case errors.Is(err, cost.ErrBusy):
		return nil, err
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

func (x *exchange) batch() error {
	if kind, _, _ := mime.ParseMediaType(x.r.Header.Get("Content-Type")); kind != mediaType {
		return refuse(http.StatusUnsupportedMediaType, "the Content-Type must be %s", mediaType)
	}
	if base, _ := reply.Base(x.r); len(base.Host) > maxHostBytes || len(base.EscapedPath()) > maxHostBytes {
		return refuse(http.StatusBadRequest, "the Host header, or the prefix of the path, is too long")
	}
	request, err := readBatch(cost.Reader(x.r.Context(), requestBody{x}, batchFactor, batchFactor*maxBatchBytes))
	if err != nil {
		return err
	}
	x.uploading = request.Operation == "upload"
	objects, from, err := x.lookUp(request)
	if err == nil && x.uploading {
		err = x.verify(objects)
	} else if err == nil {
		err = x.checkMarked(objects)
	}
	if err != nil {
		return err
	}
	answer := batchAnswer{Transfer: "basic", Objects: make([]objectAnswer, len(objects))}
	growth := limit.Amounts{}
	for i, p := range request.Objects {
		answer.Objects[i] = x.answerFor(request.Operation, p, objects[i], from)
		if _, wanted := answer.Objects[i].Actions["upload"]; wanted {
			if from.tooSoon != nil {
				return from.tooSoon
			}
			maps.Copy(growth, from.growth)
			growth[limit.Bytes] += p.Size
		}
	}
	// The client shows the refusal of a batch, and would only retry that of an upload.
	if err := x.caller.CheckRoom(x.r.Context(), growth); err != nil {
		return err
	}
	if len(from.hidden) > 0 {
		return x.answerAfterSharing(answer, from)
	}
	_ = x.w.JSON(http.StatusOK, mediaType, answer) // A client that has gone needs no answer.
	return nil
}

// lookUp returns the stored object for each pointer, or nil, and where it looked.
func (x *exchange) lookUp(request *batchRequest) (objects []*object, from store, err error) {
	s, err := x.snapshot(x.r.Context())
	if err != nil {
		return nil, from, err
	}
	defer s.Release()
	from = x.storeOf(s)
	if err := browse.CheckView(x.r.Context(), x.caller, s, x.view, x.uploading); err != nil {
		return nil, from, err
	}
	oids := make([]string, len(request.Objects))
	for i, p := range request.Objects {
		oids[i] = p.OID
	}
	keys, err := x.keysOf(x.r.Context(), s, oids...)
	if err == nil && x.uploading && s.Withheld != nil && x.caller.MayReadWithheld() {
		err = x.addReturning(x.r.Context(), s, keys, oids)
	}
	if err == nil {
		objects, err = x.findAll(x.r.Context(), keys, oids)
	}
	if err == nil && x.uploading {
		from.hidden, err = x.ownHidden(x.r.Context(), s, oids)
	}
	if err == nil && x.uploading {
		from.awaited, err = x.awaited(x.r.Context(), s, request.Objects...)
	}
	return objects, from, err
}

// verify reads up to maxCheckBytes of the objects, and marks those that are damaged,
// before a client is told that it need not send them. The rest are marked when a
// download finds the damage.
func (x *exchange) verify(objects []*object) error {
	var chosen []*object
	left := int64(maxCheckBytes)
	for _, o := range objects {
		if o != nil && o.size <= left {
			chosen, left = append(chosen, o), left-o.size
		}
	}
	return checkAll(x.r.Context(), chosen)
}

// checkMarked reads the marked objects again, each once. A client takes a link for proof that it may
// delete its own copy, so a damaged one gets none, but a mark alone is only a hint.
// The smallest go first, and those for which there is no time stay marked.
func (x *exchange) checkMarked(objects []*object) error {
	marked := map[string]*object{}
	for i, o := range objects {
		if o != nil && o.marked {
			objects[i] = cmp.Or(marked[o.key.OID], o)
			marked[o.key.OID] = objects[i]
		}
	}
	ctx, cancel := context.WithTimeout(x.r.Context(), recheckTimeout)
	defer cancel()
	err := checkAll(ctx, slices.SortedFunc(maps.Values(marked), func(a, b *object) int { return cmp.Compare(a.size, b.size) }))
	if ctx.Err() != nil && x.r.Context().Err() == nil {
		return nil
	}
	return err
}

// checkAll leaves those objects marked that are damaged, and no others.
func checkAll(ctx context.Context, chosen []*object) error {
	if len(chosen) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchChecks)
	for _, o := range chosen {
		group.Go(func() error {
			if err := o.check(ctx); !errors.Is(err, errDamaged) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (x *exchange) answerFor(operation string, p pointer, stored *object, from store) objectAnswer {
	refused := func(code int, format string, args ...any) objectAnswer {
		return objectAnswer{pointer: p, Error: &objectError{code, fmt.Sprintf(format, args...)}}
	}
	upload := operation == "upload"
	switch {
	case !wal.ValidOID(p.OID) || p.Size < 0:
		return refused(http.StatusUnprocessableEntity, "malformed oid or size")
	case upload && stored != nil && stored.size == p.Size && !stored.marked && !from.awaited.oids[p.OID]:
		return objectAnswer{pointer: p}
	case stored == nil && from.isPurged(p.OID, p.Size):
		return refused(http.StatusGone, purgedMessage)
	case from.awaited.refuses(p.OID):
		return refused(http.StatusUnprocessableEntity, unknownUploaderMessage, from.position)
	case upload && p.Size > from.maxBytes:
		return refused(http.StatusUnprocessableEntity, "the object is over the limit of %d bytes", from.maxBytes)
	case !upload && stored == nil:
		return refused(http.StatusNotFound, "the object was never uploaded; its owner can run: git lfs push --all origin")
	case !upload && stored.marked:
		return refused(http.StatusInternalServerError, "%v%s", errDamaged, repairAdvice)
	case !upload && stored.size != p.Size:
		return refused(http.StatusUnprocessableEntity,
			"the object has %d bytes, not %d; if it is damaged, its owner can run: git lfs push --all origin", stored.size, p.Size)
	}
	return objectAnswer{pointer: p, Authenticated: true, Actions: map[string]action{operation: x.actionFor(p, from.position)}}
}

// actionFor returns an object's URL on the host that the client used, with a header that stands for the client's token there.
// It is only for the repository that had the name at that position.
func (x *exchange) actionFor(p pointer, at wal.Position) action {
	href, _ := reply.Base(x.r)
	path, method := "/"+string(x.repo)+".git"+rootPath+"objects/"+p.OID, http.MethodPut
	href.Path += path
	href.RawQuery = fmt.Sprintf("%s=%d", sinceParameter, at)
	if x.hasSeen {
		href.RawQuery = fmt.Sprintf("%s=%d", SeenParameter, at)
	}
	if !x.uploading {
		method = http.MethodGet
		href.RawQuery += fmt.Sprintf("&%s=%d", sizeParameter, p.Size)
	}
	a := action{Href: href.String()}
	switch token, format := auth.FromRequest(x.r), x.caller.Format(); {
	case token == "":
	case format >= wal.Format10:
		a.Header = map[string]string{auth.LinkHeader: x.Keys.SealLink(token, method, path)}
	case format == wal.Format9: // The link may lead to a server of that release.
		a.Header = map[string]string{auth.LinkHeader: "Bearer " + token}
	default:
		a.Header = map[string]string{"Authorization": "Bearer " + token}
	}
	return a
}
