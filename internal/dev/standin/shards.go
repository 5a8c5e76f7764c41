package standin

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// Shards returns a transport that makes one bucket of several stores. The keys under data/ are spread by hash over all but the first,
// since they have nearly all the bytes. Every other key is in the first, so that the log's conditional writes meet the limits and faults
// of one store, and its reads wait behind no pack on that store's link.
// Of the control API, a change goes to all. The totals of stats and usage are summed, and any other GET goes to the first.
func Shards(stores []*url.URL, through http.RoundTripper) http.RoundTripper {
	return shards{stores, through}
}

type shards struct {
	stores []*url.URL
	http.RoundTripper
}

const dataPrefix = "data/"

func (s shards) of(key string) int {
	if len(s.stores) == 1 || !strings.HasPrefix(key, dataPrefix) {
		return 0
	}
	return 1 + int(xxhash.Sum64String(key)%uint64(len(s.stores)-1))
}

func (s shards) RoundTrip(r *http.Request) (*http.Response, error) {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	query, isControl := r.URL.Query(), strings.HasPrefix(r.URL.Path, control.Root)
	prefix, isListing := query.Get("prefix"), query.Has("list-type") || query.Has("uploads")
	switch listsData := strings.HasPrefix(prefix, dataPrefix) || strings.HasPrefix(dataPrefix, prefix); {
	case len(s.stores) == 1:
	case r.URL.Path == control.Root+"stats":
		return sum(s, r, func(all *control.Stats, one control.Stats) {
			all.Total = all.Total.Add(one.Total)
			for op, counts := range one.ByOp {
				all.ByOp[op] = all.ByOp[op].Add(counts)
			}
		})
	case r.URL.Path == control.Root+"usage":
		return sum(s, r, func(all *control.Usage, one control.Usage) {
			*all = control.Usage{Objects: all.Objects + one.Objects, Bytes: all.Bytes + one.Bytes, Uploads: all.Uploads + one.Uploads}
		})
	case isControl && r.Method == http.MethodGet:
	case isControl:
		return s.configure(r)
	case key == "" && query.Has("delete"):
		return s.delete(r)
	case key == "" && isListing && listsData:
		return s.list(r)
	}
	return s.send(r, s.of(key), nil)
}

// send replaces the request's body, unless body is nil.
func (s shards) send(r *http.Request, shard int, body []byte) (*http.Response, error) {
	out := r.Clone(r.Context())
	out.URL.Host = s.stores[shard].Host
	if body != nil {
		out.Body, out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	return s.RoundTripper.RoundTrip(out)
}

// sendEach sends the shards their bodies, side by side, and returns their answers' bodies. The response is the
// first that is no success, or else the first.
func (s shards) sendEach(r *http.Request, bodies map[int][]byte) (*http.Response, [][]byte, error) {
	var group errgroup.Group
	responses, answers := make([]*http.Response, len(s.stores)), make([][]byte, len(s.stores))
	for shard, body := range bodies {
		group.Go(func() (err error) {
			if responses[shard], err = s.send(r, shard, body); err != nil {
				return err
			}
			defer responses[shard].Body.Close()
			answers[shard], err = io.ReadAll(responses[shard].Body)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	chosen := slices.IndexFunc(responses, func(r *http.Response) bool { return r != nil && r.StatusCode >= http.StatusMultipleChoices })
	if chosen < 0 {
		chosen = slices.IndexFunc(responses, func(r *http.Response) bool { return r != nil })
	}
	return withBody(responses[chosen], answers[chosen]), answers, nil
}

func withBody(response *http.Response, body []byte) *http.Response {
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return response
}

func (s shards) toAll(body []byte) map[int][]byte {
	bodies := map[int][]byte{}
	for shard := range s.stores {
		bodies[shard] = body
	}
	return bodies
}

// configure gives every store a latency, limits or a fault.
func (s shards) configure(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(cmp.Or[io.Reader](r.Body, http.NoBody))
	if err != nil {
		return nil, err
	}
	if limits := new(control.Limits); r.URL.Path == control.Root+"limits" && json.Unmarshal(body, limits) == nil {
		limits.Shards = len(s.stores) - 1
		body, _ = json.Marshal(limits) // It has only numbers.
	}
	response, _, err := s.sendEach(r, s.toAll(body))
	return response, err
}

// sum adds the other stores' answers to the first one's.
func sum[T any](s shards, r *http.Request, add func(all *T, one T)) (*http.Response, error) {
	response, answers, err := s.sendEach(r, s.toAll(nil))
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	each := make([]T, len(answers))
	for shard, answer := range answers {
		if err := json.Unmarshal(answer, &each[shard]); err != nil {
			return nil, err
		}
		if shard > 0 {
			add(&each[0], each[shard])
		}
	}
	body, err := json.Marshal(each[0])
	return withBody(response, body), err
}

type deletion struct {
	XMLName xml.Name     `xml:"Delete"`
	Objects []deletedKey `xml:"Object"`
}

type deletedKey struct{ Key string }

// delete splits a batch. As in S3, a failure may have deleted some of it.
func (s shards) delete(r *http.Request) (*http.Response, error) {
	var batch deletion
	if err := xml.NewDecoder(cmp.Or[io.Reader](r.Body, http.NoBody)).Decode(&batch); err != nil || len(batch.Objects) == 0 {
		return s.send(r, 0, []byte("malformed")) // The store says so.
	}
	parts, bodies := map[int][]deletedKey{}, map[int][]byte{}
	for _, o := range batch.Objects {
		parts[s.of(o.Key)] = append(parts[s.of(o.Key)], o)
	}
	for shard, objects := range parts {
		bodies[shard], _ = xml.Marshal(deletion{Objects: objects}) // It has only strings.
	}
	r = r.Clone(r.Context())
	for name := range r.Header {
		if name == "Content-Md5" || name == "X-Amz-Content-Sha256" || strings.HasPrefix(name, "X-Amz-Checksum-") {
			r.Header.Del(name) // They are of the whole.
		}
	}
	response, _, err := s.sendEach(r, bodies)
	return response, err
}

// list merges a page from each store. None can lack a key that belongs in the first page of all.
func (s shards) list(r *http.Request) (*http.Response, error) {
	response, pages, err := s.sendEach(r, s.toAll(nil))
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	query := r.URL.Query()
	merge, limitName := mergeObjects, "max-keys"
	if query.Has("uploads") {
		merge, limitName = mergeUploads, "max-uploads"
	}
	limit, _ := parseLimit(query.Get(limitName)) // The stores have accepted it.
	merged, err := merge(pages, limit)
	return withBody(response, merged), err
}

func mergeObjects(pages [][]byte, limit int) (_ []byte, err error) {
	var all objectList
	for _, data := range pages {
		var page objectList
		err = errors.Join(err, xml.Unmarshal(data, &page))
		all.Contents = append(all.Contents, page.Contents...)
		all.IsTruncated = all.IsTruncated || page.IsTruncated || len(all.Contents) > limit
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all.Contents, func(a, b listedObject) int { return strings.Compare(a.Key, b.Key) })
	if all.IsTruncated {
		all.Contents = all.Contents[:limit]
		all.NextContinuationToken = hex.EncodeToString([]byte(all.Contents[limit-1].Key))
	}
	all.KeyCount = len(all.Contents)
	return xml.Marshal(all)
}

func mergeUploads(pages [][]byte, limit int) (_ []byte, err error) {
	var all uploadList
	for _, data := range pages {
		var page uploadList
		err = errors.Join(err, xml.Unmarshal(data, &page))
		all.Uploads = append(all.Uploads, page.Uploads...)
		all.IsTruncated = all.IsTruncated || page.IsTruncated || len(all.Uploads) > limit
	}
	if err != nil {
		return nil, err
	}
	// One store has all the uploads of a key, in order.
	slices.SortStableFunc(all.Uploads, func(a, b listedUpload) int { return strings.Compare(a.Key, b.Key) })
	if all.IsTruncated {
		all.Uploads = all.Uploads[:limit]
		all.NextKeyMarker, all.NextIDMarker = all.Uploads[limit-1].Key, all.Uploads[limit-1].ID
	}
	return xml.Marshal(all)
}
