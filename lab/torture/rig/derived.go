package rig

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/torture/history"
)

// derivedKinds are the endings of derived files' keys, and the labels under which servers count their use.
var derivedKinds = []string{"snapshot", "paths"}

// DamageDerived deletes, or flips a bit in, about half of a repository's derived files in the
// bucket. No answer needs one, so this excuses no server.
func (r *Rig) DamageDerived(ctx context.Context, repo string, seed uint64) error {
	k, bucket := r.newStrike(ctx, "damage-derived", seed, 0), r.store.url+"/kedge"
	k.repo = repo
	listing, err := askStore(http.MethodGet, bucket+"?list-type=2&prefix=data/"+repo+"/", nil)
	if err != nil {
		return nil //nolint:nilerr // Another fault has the store.
	}
	var stored struct{ Contents []struct{ Key string } }
	err = xml.Unmarshal(listing, &stored)
	for _, object := range stored.Contents {
		if !slices.Contains(derivedKinds, strings.TrimPrefix(path.Ext(object.Key), ".")) || k.random.IntN(2) == 0 {
			continue
		}
		url, method := bucket+"/"+object.Key, oneOf(k, http.MethodPut, http.MethodDelete)
		content, errGet := askStore(http.MethodGet, url, nil)
		if errGet != nil || len(content) == 0 {
			continue // It has been swept.
		}
		content[k.random.IntN(len(content))] ^= 1
		if method == http.MethodDelete {
			content = nil
		}
		if _, errHarm := askStore(method, url, content); errHarm == nil {
			err = errors.Join(err, k.during(nil, history.Harmless, 0, nothing, nothing))
		}
	}
	return err
}

// WatchSeals returns once a server has written a segment, and fails if the context ends first.
func (r *Rig) WatchSeals(ctx context.Context) error {
	if !awaitCount(ctx, r.URLs(), regexp.MustCompile(`(?m)^kedge_maintain_written_bytes_total{task="seal"} (\S+)$`)) {
		return errors.New("no server has written a segment, so the run shows nothing of those")
	}
	return nil
}

// WatchDerivedUses returns once answers have been taken from every kind of derived file,
// and fails if the context ends first. No client can tell, so only the servers' counters show it.
func (r *Rig) WatchDerivedUses(ctx context.Context) error {
	errs := make([]error, len(derivedKinds))
	var all sync.WaitGroup
	for i, kind := range derivedKinds {
		all.Go(func() {
			series := regexp.MustCompile(`(?m)^kedge_derived_uses_total{kind="` + kind + `"} (\S+)$`)
			if !awaitCount(ctx, r.URLs(), series) {
				errs[i] = fmt.Errorf("no server has used a derived file of the kind %q, so the run shows nothing of those", kind)
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
