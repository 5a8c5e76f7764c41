package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	server "kedge.dev/kedge/internal/server/api"
)

const description = "../../internal/server/api/openapi.json"

func TestEveryRouteHasAMethod(t *testing.T) {
	folder := t.TempDir()
	if err := generate(description, folder); err != nil {
		t.Fatal(err)
	}
	spelling := strings.NewReplacer(server.Prefix, "", "{owner}/{name}", "{repo}", "...", "")
	for file, between := range map[string]string{"python/src/kedge/_api.py": `", "`, "typescript/src/api.ts": `", path: "`} {
		text, err := os.ReadFile(filepath.Join(folder, file))
		if err != nil {
			t.Fatal(err)
		}
		for _, route := range server.Routes() {
			if call := `"` + strings.Replace(spelling.Replace(route), " ", between, 1) + `"`; !strings.Contains(string(text), call) {
				t.Errorf("%s has no method for %s", file, route)
			}
		}
	}
}

func TestWhatHasNoTypeIsRefused(t *testing.T) {
	for _, document := range []string{
		`{"paths": {"/x": {"post": {"operationId": "x", "requestBody": {"content": {"application/json": {"schema": {"type": "object"}}}}}}}}`,
		`{"paths": {"/x": {"get": {"operationId": "x", "responses": {"200": {"content": {"application/json": {"schema": {"type": "object"}}}}}}}}}`,
		`{"components": {"schemas": {"X": {"type": "object", "properties": {"inner": {"type": "object"}}}}}}`,
	} {
		file := filepath.Join(t.TempDir(), "openapi.json")
		if err := os.WriteFile(file, []byte(document), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := generate(file, t.TempDir()); err == nil || !strings.Contains(err.Error(), "$ref") {
			t.Errorf("%s: got %v, and want an error that asks for a $ref", document, err)
		}
	}
}
