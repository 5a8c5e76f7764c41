package kedge_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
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
	for _, root := range []string{"cmd", "internal", "lab"} {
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

// retiredWords had to be taught to every newcomer. The glossary in docs/design.md has
// the words that replaced them.
var retiredWords = regexp.MustCompile(`^(foret[eo]l|foresee|freight|haul|cargo|skeleton|leftover|heirs?$|ladder|rungs?$|` +
	`shelf|hurr[iy]|leisure|shun|forsak|crowd|dear$|lively|presum(e|ed|ing)$|sighting|tours?$|mend(s|ed|ing)?$|rot(s|ted|ten)?$)`)

// word matches each word of a comment, or of a name in camel case.
var word = regexp.MustCompile(`[A-Za-z][a-z]*`)

func TestNoRetiredWords(t *testing.T) {
	eachGoFile(t, func(positions *token.FileSet, file *ast.File) {
		check := func(text string, at token.Pos) {
			for _, w := range word.FindAllString(text, -1) {
				if retiredWords.MatchString(strings.ToLower(w)) {
					t.Errorf("%s: use the field's word for %q", positions.Position(at), w)
				}
			}
		}
		for _, comment := range file.Comments {
			check(comment.Text(), comment.Pos())
		}
		for node := range ast.Preorder(file) {
			if name, ok := node.(*ast.Ident); ok {
				check(name.Name, name.Pos())
			}
		}
	})
}
