package rig

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/torture/history"
)

const concurrentCopies = 32

// CopyBucket copies the bucket key by key to another of the same store, while the servers run on.
func (r *Rig) CopyBucket(to string) error {
	if r.config.Bucket != "" {
		return errors.New("a real bucket has no others beside it")
	}
	var copies errgroup.Group
	copies.SetLimit(concurrentCopies)
	for after, more := "", true; more; {
		listing, err := askStore(http.MethodGet, r.store.url+"/kedge?list-type=2&start-after="+url.QueryEscape(after), nil)
		var page struct {
			Contents    []struct{ Key string }
			IsTruncated bool
		}
		if err := errors.Join(err, xml.Unmarshal(listing, &page)); err != nil {
			return errors.Join(err, copies.Wait())
		}
		more = page.IsTruncated
		for _, object := range page.Contents {
			after = object.Key
			copies.Go(func() error {
				path := (&url.URL{Path: object.Key}).EscapedPath()
				content, err := askStore(http.MethodGet, r.store.url+"/kedge/"+path, nil)
				if err != nil {
					return nil // It has been deleted since.
				}
				_, err = askStore(http.MethodPut, r.store.url+"/"+to+"/"+path, content)
				return err
			})
		}
	}
	return copies.Wait()
}

// Stranger runs one more server with the cluster's secret, but on another bucket, while meanwhile
// runs. That excuses none of the cluster's. It may reach no webhook, since a copy has the same ones.
func (r *Rig) Stranger(ctx context.Context, bucket string, meanwhile func(server string)) error {
	name := "stranger-on-" + bucket
	p, err := r.newProcess(name, "/readyz", "serve", "--name", name, "--bucket", r.store.url+"/"+bucket, "--cache", r.data(name),
		"--secret", r.secret, "--dev", "--retain", r.config.Retain.String())
	if err != nil {
		return err
	}
	p.env = r.servers[0].env
	defer p.stop(syscall.SIGKILL)
	if err := p.start(ctx); err != nil {
		return err
	}
	return r.newStrike(ctx, "stranger", 0, 0).during(&server{process: p}, history.Impaired, 0,
		func() error { meanwhile(p.url); return nil }, p.loggedFailure)
}

// Misdirect makes a running server's address for the bucket lead to another, while meanwhile runs. The server
// is killed before that is undone: an address that changes and changes back is a known issue.
func (r *Rig) Misdirect(ctx context.Context, seed uint64, bucket string, meanwhile func()) error {
	if r.gateway == nil {
		return errNoGateway
	}
	k := r.newStrike(ctx, "misdirect", seed, 0)
	var calls atomic.Int64
	err := k.hold(anyServer(k), func(k *strike, s *server) error {
		inject := func() error {
			r.gateway.meddler.Store(new(meddler(func(w http.ResponseWriter, call *http.Request, store http.Handler) {
				if strings.Contains(call.Header.Get("Authorization"), "Credential="+s.name+"/") {
					calls.Add(1)
					call.URL.Path = strings.Replace(call.URL.Path, "kedge", bucket, 1)
					call.URL.RawPath = strings.Replace(call.URL.RawPath, "kedge", bucket, 1)
				}
				store.ServeHTTP(w, call)
			})))
			meanwhile()
			s.stop(syscall.SIGKILL)
			return nil
		}
		k.note = "to " + bucket
		return k.during(s, history.Impaired, 0, inject, func() error { r.gateway.meddler.Store(nil); return s.start(k.lasting, usualGossip...) })
	})
	return errors.Join(err, r.noteCount(ctx, "misdirected-call", calls.Load()))
}

// foreignKeys lie where a repository's files would, but Kedge makes no such names.
var foreignKeys = []string{"data/reports/2026/0/summary.csv", "data/reports/2026/1/summary.csv", "data/images/large/1/photo.pack"}

// ShareBucket puts somebody else's objects into the bucket. It returns a function that names those which have gone.
func (r *Rig) ShareBucket() (gone func() []string, err error) {
	for _, key := range foreignKeys {
		_, putErr := askStore(http.MethodPut, r.store.url+"/kedge/"+key, []byte(key))
		err = errors.Join(err, putErr)
	}
	return func() []string {
		return slices.DeleteFunc(slices.Clone(foreignKeys), func(key string) bool {
			content, _ := askStore(http.MethodGet, r.store.url+"/kedge/"+key, nil) // No fault strikes these.
			return string(content) == key
		})
	}, err
}
