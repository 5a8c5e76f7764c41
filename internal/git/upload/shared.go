package upload

import (
	"bytes"
	"sync"
	"weak"
)

// A Fleeting is a Repository whose listing changes throughout with every push, so that its ranges have no versions.
type Fleeting interface {
	// ListVersion is equal for Repositories that share a Cache only if they list the same refs.
	ListVersion() string
}

// sharedSections lets the requests that come between two pushes share the making of such a listing.
// It keeps nothing from the garbage collector, so it needs no budget.
type sharedSections struct {
	mu    sync.Mutex
	byKey map[sharedKey]weak.Pointer[sharedSection]
}

// maxSharedSections is those of the last dozen listings or so.
const maxSharedSections = 64

type sharedKey struct {
	version, prefix, first string
	peeling                peeling
}

type sharedSection struct {
	lines []byte
	end   string
}

func (s *sharedSections) get(key sharedKey) *sharedSection {
	if key.version == "" {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byKey[key].Value()
}

func (s *sharedSections) put(key sharedKey, lines []byte, end string) {
	if key.version == "" || len(lines) < minSectionBytes {
		return
	}
	section := weak.Make(&sharedSection{bytes.Clone(lines), end})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byKey == nil || len(s.byKey) >= maxSharedSections {
		s.byKey = map[sharedKey]weak.Pointer[sharedSection]{}
	}
	s.byKey[key] = section
}
