package kedge_test

import (
	"go/ast"
	"go/token"
	"strings"
	"testing"
)

// An error that is unknown and of another class too is reported as whichever is tested first.
func TestUnknownOutcomeIsNeverWrappedByHand(t *testing.T) {
	eachGoFile(t, func(positions *token.FileSet, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			call, ok := node.(*ast.CallExpr)
			if !ok || (!isSelector(call.Fun, "fmt.Errorf") && !isSelector(call.Fun, "errors.Join")) {
				return true
			}
			for _, arg := range call.Args {
				if isSelector(arg, "replica.ErrUnknown") {
					t.Errorf("%v wraps ErrUnknown; call replica.Unknown", positions.Position(arg.Pos()))
				}
			}
			return true
		})
	})
}

func isSelector(e ast.Expr, qualified string) bool {
	pkg, name, _ := strings.Cut(qualified, ".")
	selector, ok := e.(*ast.SelectorExpr)
	if !ok {
		return false
	}
	owner, ok := selector.X.(*ast.Ident)
	return ok && owner.Name == pkg && selector.Sel.Name == name
}
