// Generate writes the parts of the TypeScript and Python clients that follow from the API's description:
// a method for each operation, and Python's types. The script clients/build runs it.
//
//	go run ./clients/generate OPENAPI-FILE FOLDER
package main

import (
	"bytes"
	"embed"
	"log"
	"os"
	"path/filepath"
	"strings"
	"text/template"
)

//go:embed *.tmpl
var sources embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"snake": snake, "python": pythonType, "docstring": docstring, "hasKeyword": hasKeyword,
	"replace": strings.ReplaceAll, "join": strings.Join,
}).ParseFS(sources, "*.tmpl"))

var outputs = []string{"python/src/kedge/types.py", "python/src/kedge/_api.py", "typescript/src/api.ts"}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: generate OPENAPI-FILE FOLDER")
	}
	if err := generate(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func generate(description, folder string) error {
	api, err := read(description)
	if err != nil {
		return err
	}
	for _, name := range outputs {
		var text bytes.Buffer
		if err := templates.ExecuteTemplate(&text, strings.TrimPrefix(filepath.Base(name), "_")+".tmpl", api); err != nil {
			return err
		}
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, text.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}
