package core

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A part's own methods name its fields directly. Anyone else has to go through the Core's field for that part.
func TestOnlyAPartChangesItsOwnState(t *testing.T) {
	others := regexp.MustCompile(`^\w+\.(order|commits|election|reads|catchUp|seating|holders)\.`)
	commitPoints := regexp.MustCompile(`^(c|od|el|rd|cu|st|hd)\.(commit|certified)$`)
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	positions := token.NewFileSet()
	for _, name := range files {
		file, err := parser.ParseFile(positions, name, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			for _, target := range changedBy(node) {
				path := types.ExprString(target)
				if !strings.HasSuffix(name, "_test.go") && (others.MatchString(path) || commitPoints.MatchString(path)) {
					t.Errorf("%v: %s belongs to another part", positions.Position(target.Pos()), path)
				}
			}
		}
	}
}

// changedBy returns what a piece of code assigns to, or takes the address of.
func changedBy(node ast.Node) []ast.Expr {
	switch n := node.(type) {
	case *ast.AssignStmt:
		return n.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{n.X}
	case *ast.UnaryExpr:
		if n.Op == token.AND {
			return []ast.Expr{n.X}
		}
	}
	return nil
}
