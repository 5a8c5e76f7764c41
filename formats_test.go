package kedge_test

import (
	"go/ast"
	"go/token"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyLegacyTellsOldFormatsApart(t *testing.T) {
	old := regexp.MustCompile(`^Format[4-7]$`)
	isOld := func(e ast.Expr) bool {
		if qualified, ok := e.(*ast.SelectorExpr); ok {
			pkg, ok := qualified.X.(*ast.Ident)
			return ok && pkg.Name == "wal" && old.MatchString(qualified.Sel.Name)
		}
		name, ok := e.(*ast.Ident)
		return ok && old.MatchString(name.Name)
	}
	eachGoFile(t, func(positions *token.FileSet, file *ast.File) {
		if strings.HasSuffix(positions.File(file.Pos()).Name(), "_test.go") {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			var operands []ast.Expr
			switch n := node.(type) {
			case *ast.BinaryExpr:
				operands = []ast.Expr{n.X, n.Y}
			case *ast.CaseClause:
				operands = n.List
			}
			for _, operand := range operands {
				if isOld(operand) {
					t.Errorf("%v compares with an old format; ask its Legacy rules", positions.Position(operand.Pos()))
				}
			}
			return true
		})
	})
}
