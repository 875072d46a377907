package provider

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A duty that scans one kind of record must never meet another kind.
func TestNoKindOfRecordHasAKeyThatStartsAnothers(t *testing.T) {
	own, _ := filepath.Glob("*.go")
	parts, _ := filepath.Glob("*/*.go")
	parts = slices.DeleteFunc(parts, func(path string) bool { return filepath.Dir(path) == "backup" }) // Its records are among the settings.
	isKey, keys := regexp.MustCompile(`^[a-z]\d[a-z]?$`), map[string]string{}
	for _, path := range append(own, parts...) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			for i := 0; ok && i < len(spec.Values) && !strings.HasSuffix(path, "_test.go"); i++ {
				if literal, ok := spec.Values[i].(*ast.BasicLit); ok {
					if text, _ := strconv.Unquote(literal.Value); isKey.MatchString(text) {
						keys[path+": "+spec.Names[i].Name] = text
					}
				}
			}
		}
	}
	require.Greater(t, len(keys), 15)
	for name, key := range keys {
		for otherName, other := range keys {
			require.False(t, name != otherName && strings.HasPrefix(other, key), "%s starts %s", name, otherName)
		}
	}
}
