package dev

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDamagedManifestIsExplained(t *testing.T) {
	path := filepath.Join(t.TempDir(), manifestName)
	if err := os.WriteFile(path, []byte(`{"servers": [{"url": "http://127.0.0.1:7401"},]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, _, err := Locate(path); err == nil || !strings.Contains(err.Error(), "invalid character ']'") {
		t.Errorf("got %v; want the fault in the JSON", err)
	}
}
