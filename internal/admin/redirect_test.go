package admin

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
)

// After some redirects Go sends a GET in place of any request, and its answer says nothing of the change.
func TestARedirectMakesNoReadOfAChange(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, err := strconv.Atoi(strings.Split(r.URL.Path, "/")[1]); err == nil {
			http.Redirect(w, r, "/moved", status)
		}
	}))
	defer server.Close()
	for _, status := range []int{301, 302, 303, 307, 308} {
		r := new(Remote)
		r.Server = server.URL + "/" + strconv.Itoa(status)
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			want := method == http.MethodGet
			if err := r.call(t.Context(), method, "/path", nil); (err == nil) != want {
				t.Errorf("a %s of Git's or LFS's, after %d: got %v, want success: %t", method, status, err, want)
			}
			answer, err := r.Open(t.Context(), method, "path", nil, nil)
			if err == nil {
				answer.Body.Close()
			}
			if (err == nil) != want {
				t.Errorf("a %s of the API, after %d: got %v, want success: %t", method, status, err, want)
			}
		}
	}
}
