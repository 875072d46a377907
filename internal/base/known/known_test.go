package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var root = os.DirFS("../../..")

func read(t *testing.T, path string) string {
	text, err := fs.ReadFile(root, path)
	require.NoError(t, err)
	return string(text)
}

// names returns the first group of each match.
func names(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// listed returns the tests in the last column of a text's tables.
func listed(text string) []string {
	lastCells := strings.Join(names(`(?m)\| ([^|]*) \|$`, text), " ")
	return names("`(\\w+)`", lastCells)
}

func TestTheManualListsExactlyTheKnownIssuesThatHaveTests(t *testing.T) {
	var tested []string
	require.NoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			tested = append(tested, names(`(?m)^func TestKnownIssue(\w+)`, read(t, path))...)
		}
		return err
	}))
	require.ElementsMatch(t, tested, listed(read(t, "docs/known-issues.md")))
}

func TestTheREADMEListsExactlyTheKnownIssuesThatLoseDataOrClearSkyTwice(t *testing.T) {
	_, gravest, found := strings.Cut(read(t, "docs/known-issues.md"), "\n## One sky is cleared twice")
	require.True(t, found)
	gravest, _, _ = strings.Cut(gravest, "\n## ")
	require.ElementsMatch(t, listed(gravest), names(`<!--(\w+)-->`, read(t, "README.md")),
		"each test in the first table of docs/known-issues.md needs a line in the README that ends in <!--ItsName-->")
}
