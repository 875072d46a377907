package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheREADMEListsExactlyTheKnownIssuesThatHaveTests(t *testing.T) {
	root := os.DirFS("../../..")
	names := func(pattern, text string) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		return found
	}
	var tested []string
	require.NoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		tested = append(tested, names(`(?m)^func TestKnownIssue(\w+)`, string(source))...)
		return err
	}))
	readme, err := fs.ReadFile(root, "README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	lastCells := strings.Join(names(`(?m)\| ([^|]*) \|$`, section), " ")
	require.ElementsMatch(t, tested, names("`(\\w+)`", lastCells))
}
