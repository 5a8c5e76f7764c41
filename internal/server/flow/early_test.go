package flow

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
)

const plainListing = "GET /push?as=a&list HTTP/1.1\r\nHost: x\r\nAuthorization: a\r\n\r\n"

// An early refusal is told from package http's by its lack of a date.
func TestListingWithNoCreditIsRefusedAsItIsReadOnlyIfThatIsSure(t *testing.T) {
	for name, c := range map[string]struct {
		old, new string
		early    bool
		status   int
	}{
		"the same again": {"", "", true, http.StatusServiceUnavailable},
		"another token":  {"as=a&list HTTP/1.1\r\nHost: x\r\nAuthorization: a", "as=b&list HTTP/1.1\r\nHost: x\r\nAuthorization: b", false, http.StatusOK},
		"a fetch":        {"/push?as=a&list", "/?as=a", false, http.StatusOK},
		"a body":         {"\r\n\r\n", "\r\nContent-Length: 4\r\n\r\n\r\n\r\n", false, http.StatusServiceUnavailable},
		"the last":       {"Host: x", "Host: x\r\nConnection: close", false, http.StatusServiceUnavailable},
		"two at once":    {"\r\n\r\n", "\r\n\r\n" + plainListing, false, http.StatusServiceUnavailable},
	} {
		onSite(t, func(s *site) {
			s.config.PushListing = "&list"
			s.stall(func(int) string { return "a" })
			s.setCredit(0)
			client := s.dial(plainListing)
			s.expect("the first", client, http.StatusServiceUnavailable)
			io.WriteString(client, strings.Replace(plainListing, c.old, c.new, 1))
			response, err := http.ReadResponse(client.in, nil)
			if err != nil {
				t.Fatal(name, err)
			}
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
			if early := response.Header.Get("Date") == ""; early != c.early || response.StatusCode != c.status {
				t.Errorf("%s: got %d, early: %t; want %d and %t", name, response.StatusCode, early, c.status, c.early)
			}
			if c.early {
				s.pass(0)
				s.setCredit(1)
				io.WriteString(client, plainListing)
				s.expect("the next, with credit", client, http.StatusOK)
			}
		})
	}
}

// If the two could disagree on where a request ends, one client's bytes could pass for another's behind a proxy.
func FuzzPlainRequestEndsWherePackageHTTPEndsIt(f *testing.F) {
	f.Add([]byte(plainListing))
	f.Add([]byte(strings.Replace(plainListing, "Host: x", "Host: x\nContent-Length: 1", 1)))
	f.Add([]byte(plainListing + plainListing))
	f.Fuzz(func(t *testing.T, text []byte) {
		target, _, ok := parsePlain(text)
		in := bufio.NewReader(bytes.NewReader(text))
		r, err := http.ReadRequest(in)
		if !ok || err != nil {
			return
		}
		if _, errMore := in.Peek(1); errMore == nil || r.ContentLength != 0 || r.Close || r.RequestURI != string(target) {
			t.Errorf("%q is not one plain request for %q", text, target)
		}
	})
}
