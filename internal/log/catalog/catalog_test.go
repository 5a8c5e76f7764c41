package catalog_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
)

func oidOf(n int) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n))) }

func TestCatalogAgreesWithAMap(t *testing.T) {
	const objects = 12_000
	b, s, want := buckettest.NewMemory().Client(), wal.NewState("acme/web"), map[string]wal.LFSKey{}
	log := func(e wal.Entry, err error) {
		t.Helper()
		e.ID, e.Since = wal.EntryID{Stamp: s.Position, Nonce: wal.NewNonce()}, s.Position
		e.After = s.Fingerprint()
		e.Format = wal.NewestFormat
		if verdict, _ := s.Apply(&e); err != nil || verdict.Code != wal.Accepted {
			t.Fatalf("position %d: %v, %v", s.Position, verdict.Code, err)
		}
	}
	log(wal.Entry{Create: &wal.Create{}}, nil)
	random := rand.New(rand.NewPCG(1, 2))
	var oids []string
	for n := range objects {
		key := s.NewLFSKey(oidOf(random.IntN(objects))) // So some come again, and some never.
		want[key.OID], oids = key, append(oids, oidOf(n))
		log(wal.Entry{AddLFS: &wal.AddLFS{Key: key, Folder: s.LFSFolder()}}, nil)
		if len(s.LFS.Recent) == 4*catalog.DueKeys {
			log(catalog.Flush(t.Context(), b, wal.NewestFormat, s))
		}
	}
	lineage, tables := s.LineageToPush(), len(s.LFS.Tables)
	if found, err := catalog.Find(t.Context(), b, lineage, oids); err != nil || !maps.Equal(found, want) {
		t.Errorf("Find gives %d keys, which are not the latest %d: %v", len(found), len(want), err)
	}
	all, err := catalog.All(t.Context(), b, lineage)
	if err != nil || !slices.EqualFunc(all, slices.Sorted(maps.Keys(want)), func(key wal.LFSKey, oid string) bool { return key == want[oid] }) {
		t.Errorf("All gives %d keys, which are not the latest %d in order: %v", len(all), len(want), err)
	}
	var requests atomic.Int64
	b.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		requests.Add(1)
		return apply()
	})
	_, err = catalog.Find(t.Context(), b, lineage, []string{oidOf(-1)})
	if n := int(requests.Load()); err != nil || tables < 2 || tables > 3 || n > 2*tables {
		t.Errorf("a lookup makes %d requests of %d tables: %v; want two each, of two or three", n, tables, err)
	}
}
