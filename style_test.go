package kedge_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// eachGoFile parses every Go file of the project.
func eachGoFile(t *testing.T, visit func(*token.FileSet, *ast.File)) {
	t.Helper()
	parse := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err == nil {
			visit(positions, file)
		}
		return err
	}
	for _, root := range []string{"cmd", "internal", "lab", "client", "token"} {
		if err := filepath.WalkDir(root, parse); err != nil {
			t.Fatal(err)
		}
	}
}

// denseness says what makes a piece of syntax easy to misread, if anything does.
func denseness(node ast.Node) string {
	isAnd := func(e ast.Expr) bool {
		binary, ok := e.(*ast.BinaryExpr)
		return ok && binary.Op == token.LAND
	}
	switch n := node.(type) {
	case *ast.BinaryExpr:
		if n.Op == token.LOR && (isAnd(n.X) || isAnd(n.Y)) {
			return "&& and || are mixed: name the parts, or bracket them"
		}
	case *ast.IfStmt:
		if isSideEffect(n.Init) {
			return "the condition hides a side effect: give it a line of its own"
		}
	}
	return ""
}

func isSideEffect(init ast.Stmt) bool {
	if assignment, ok := init.(*ast.AssignStmt); ok {
		return assignment.Tok != token.DEFINE && assignment.Tok != token.ASSIGN
	}
	return init != nil
}

func TestNoDenseConditions(t *testing.T) {
	eachGoFile(t, func(positions *token.FileSet, file *ast.File) {
		for node := range ast.Preorder(file) {
			if why := denseness(node); why != "" {
				t.Errorf("%s: %s", positions.Position(node.Pos()), why)
			}
		}
	})
}

func TestDensenessIsRecognised(t *testing.T) {
	for statement, dense := range map[string]bool{
		"if a || b && c {}": true, "if n++; n > 1 {}": true, "if f(); a {}": true, "if n += 2; a {}": true,
		"if a || (b && c) {}": false, "if err := f(); err != nil {}": false,
	} {
		function, err := parser.ParseExpr("func() {" + statement + "}")
		if err != nil {
			t.Fatal(err)
		}
		found := false
		for node := range ast.Preorder(function) {
			found = found || denseness(node) != ""
		}
		if found != dense {
			t.Errorf("%s: dense is %v", statement, found)
		}
	}
}

// A JSON line would have such a key twice, and a reader of logs keeps only one.
func TestLogLinesUseNoKeyThatEveryLineHas(t *testing.T) {
	logs := []string{"Debug", "Info", "Warn", "Error", "DebugContext", "InfoContext", "WarnContext", "ErrorContext", "With"}
	eachGoFile(t, func(positions *token.FileSet, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			call, isCall := node.(*ast.CallExpr)
			if !isCall {
				return true
			}
			if method, ok := call.Fun.(*ast.SelectorExpr); ok && slices.Contains(logs, method.Sel.Name) {
				for _, argument := range call.Args {
					if key, ok := argument.(*ast.BasicLit); ok && slices.Contains([]string{`"time"`, `"level"`, `"msg"`}, key.Value) {
						t.Errorf("%v: give the key %s another name", positions.Position(key.Pos()), key.Value)
					}
				}
			}
			return true
		})
	})
}
