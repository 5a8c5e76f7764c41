package wal

import "testing"

func TestNoRepositoryHasANameThatAStoreHides(t *testing.T) {
	for name, allowed := range map[string]bool{"acme/.sgwtmp": false, "acme/sgwtmp": true, "acme/a.sgwtmp": true, "acme/.github": true} {
		if _, err := ParseRepo(name); (err == nil) != allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}
