package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/memberlist"
)

// These bounds keep a status within the 512 bytes that memberlist carries.
const (
	maxWarmTags      = 48
	maxIdentityBytes = 220 // of the name, the URL, the gossip address and the zone together
)

// A status is what a server says about itself: in its entry in the bucket, in
// gossip, and in pings. Fields that a reader does not know are ignored.
type status struct {
	Name string `cbor:"1,keyasint"`
	URL  string `cbor:"2,keyasint"`
	// GossipAddr is empty if the server does not gossip.
	GossipAddr string `cbor:"3,keyasint,omitempty"`
	// Run tells one run of the server from another. It is the time of the
	// start, so the greater is likely the later; a ping decides.
	Run uint64 `cbor:"4,keyasint"`
	// Revision counts the changes within a run.
	Revision uint64 `cbor:"5,keyasint,omitempty"`
	Unready  bool   `cbor:"6,keyasint,omitempty"`
	Draining bool   `cbor:"7,keyasint,omitempty"`
	// Warm is the repositories of which the server has a warm replica. It is never changed
	// in place, so copies of a status can share it.
	Warm []repoTag `cbor:"8,keyasint,omitempty"`
	Zone string    `cbor:"9,keyasint,omitempty"`
	// NewUntil, unless zero, is when the server ceases to be a newcomer, in Unix seconds.
	NewUntil int64 `cbor:"10,keyasint,omitempty"`
}

// remotePrefix begins the zone of a remote server. So it is no neighbour of a near one, and its silence says nothing of theirs.
const remotePrefix = "remote:"

// zoneOf returns a server's zone as its peers know it. Remote servers that name none may be far from each other too.
func zoneOf(config Config) string {
	if !config.Remote {
		return config.Zone
	}
	return remotePrefix + cmp.Or(config.Zone, strconv.FormatUint(hashName(config.Self.Name), 36))
}

func (s status) remote() bool { return strings.HasPrefix(s.Zone, remotePrefix) }

// A repoTag stands for a repository's name. A collision makes a server look as
// if it were warm, which is a wrong hint like any other.
type repoTag uint32

func tagOf(repo string) repoTag { return repoTag(hashName(repo)) }

func (s status) fit() bool { return !s.Draining && !s.Unready }

func (s status) member() Member { return Member{Name: s.Name, URL: s.URL} }

func (s status) newerThan(other status) bool {
	if s.Run != other.Run {
		return s.Run > other.Run
	}
	return s.Revision > other.Revision
}

func (s status) check() error {
	if s.Name == "" {
		return errors.New("server has no name")
	}
	if !isOrigin(s.URL) {
		return fmt.Errorf("server URL %q is not http://HOST:PORT or https://HOST:PORT", s.URL)
	}
	if len(s.Name)+len(s.URL)+len(s.GossipAddr)+len(s.Zone) > maxIdentityBytes {
		return fmt.Errorf("server name, addresses and zone exceed %d bytes", maxIdentityBytes)
	}
	if len(s.Warm) > maxWarmTags {
		return fmt.Errorf("more than %d warm repositories", maxWarmTags)
	}
	return nil
}

// isOrigin reports whether a URL is a scheme for HTTP, a host, and nothing more.
func isOrigin(text string) bool {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" {
		return false
	}
	return text == "http://"+u.Host || text == "https://"+u.Host
}

func decodeStatus(data []byte) (status, error) {
	if len(data) > memberlist.MetaMaxSize {
		return status{}, fmt.Errorf("status of %d bytes", len(data))
	}
	var s status
	if err := cbor.Unmarshal(data, &s); err != nil {
		return status{}, fmt.Errorf("decode status: %w", err)
	}
	return s, s.check()
}

// encode serializes one of this package's messages, whose types cannot fail.
func encode(message any) []byte {
	data, err := cbor.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}
