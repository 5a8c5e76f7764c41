package dev

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// Locate returns a server, a token and the bucket from a running cluster's cluster.json. With
// no path, it looks in the default folder. It does not search the folders above,
// where someone else could have put a file that leads to their server.
func Locate(path string) (server, token, bucket string, err error) {
	if path == "" {
		path = filepath.Join(".kedge", manifestName)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", "", "", err
	}
	var m manifest
	if err := json.Unmarshal(data, &m); err != nil {
		return "", "", "", fmt.Errorf("%s: %w", path, err)
	}
	if len(m.Servers) == 0 {
		return "", "", "", fmt.Errorf("%s names no server", path)
	}
	return m.Servers[0].URL, m.Token, m.Bucket, nil
}
