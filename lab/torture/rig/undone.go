package rig

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/internal/log/wal"
)

// putBackLinked is the operator's answer to a commit that has met a restore. If a repository's index was as in the backup, its swap can
// land after its files were removed. A record's writer stores it again. Any other file may stay lost, since upkeep keeps no bytes,
// and the stop can come before a receiver has uploaded its pack again. What is promised is that kedge verify names each such file.
//
// So it puts back just those that verify names, and never a record, of the files that the restore removed, which are in the store's folder undone. Any other
// loss stays, and fails the run. So does one in the repositories that had moved on, where no such swap can land.
func (k *strike) putBackLinked(undone string, moved []string) error {
	ctx := k.lasting
	old, err := k.newProcess("undone-store", control.Root+"health", "store", "--dir", undone, "--tier", "none")
	if err != nil {
		return err
	}
	defer os.RemoveAll(undone)
	defer old.stop(syscall.SIGKILL)
	if err := old.start(ctx); err != nil {
		return err
	}
	before, errBefore := dataKeys(old.url)
	now, errNow := dataKeys(k.store.url)
	if err := errors.Join(errBefore, errNow); err != nil {
		return err
	}
	removed := map[string][]string{}
	for _, key := range before {
		if _, isKept := slices.BinarySearch(now, key); !isKept && wal.KindOf(key) != wal.KindRecord && !slices.Contains(moved, string(wal.OwnerOf(key))) {
			removed[string(wal.OwnerOf(key))] = append(removed[string(wal.OwnerOf(key))], key)
		}
	}
	for repo, keys := range removed {
		for {
			verify := exec.CommandContext(ctx, k.config.Kedge, "verify", repo, "--bucket", k.store.url+"/kedge", "--work-dir", k.data("verify"))
			said, failure := verify.CombinedOutput()
			i := slices.IndexFunc(keys, func(key string) bool { return strings.Contains(string(said), key) })
			if failure == nil || i < 0 {
				break
			}
			content, err := askStore(http.MethodGet, old.url+"/kedge/"+keys[i], nil)
			if err == nil {
				_, err = askStore(http.MethodPut, k.store.url+"/kedge/"+keys[i], content)
			}
			if err != nil {
				return err
			}
			k.note += fmt.Sprintf("put back %s; ", keys[i])
			keys = slices.Delete(keys, i, i+1)
		}
	}
	return nil
}

// dataKeys is sorted.
func dataKeys(storeURL string) (keys []string, _ error) {
	for after := ""; ; after = keys[len(keys)-1] {
		listing, err := askStore(http.MethodGet, storeURL+"/kedge?list-type=2&prefix="+wal.DataPrefix+"&start-after="+url.QueryEscape(after), nil)
		var page struct{ Contents []struct{ Key string } }
		if err := errors.Join(err, xml.Unmarshal(listing, &page)); err != nil || len(page.Contents) == 0 {
			return keys, err
		}
		for _, object := range page.Contents {
			keys = append(keys, object.Key)
		}
	}
}
