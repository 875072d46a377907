// Package variant builds the source with a few edits, through Go's -overlay. So a test can run a
// program that differs from the released one, and the released one carries no code for that.
package variant

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Edit replaces the first Old in a file by New. With no Old it adds the file.
type Edit struct {
	// File is relative to the module's root.
	File, Old, New string
}

// Go returns a command of the go tool, such as "build", that sees the source with the edits. It writes to dir.
func Go(dir string, edits []Edit, verb string, args ...string) (*exec.Cmd, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, fmt.Errorf("find the module: %w", err)
	}
	root, copies := filepath.Dir(strings.TrimSpace(string(goMod))), map[string]string{}
	for _, edit := range edits {
		source, edited := filepath.Join(root, edit.File), filepath.Join(dir, strings.ReplaceAll(edit.File, "/", "_"))
		from := source
		if copies[source] != "" {
			from = edited
		}
		if err := edit.apply(from, edited); err != nil {
			return nil, err
		}
		copies[source] = edited
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": copies}) // It holds only texts.
	command := exec.Command("go", append([]string{verb, "-overlay", overlay}, args...)...)
	command.Dir = root
	return command, os.WriteFile(overlay, text, 0o600)
}

func (e Edit) apply(from, to string) error {
	if e.Old == "" {
		return os.WriteFile(to, []byte(e.New), 0o600)
	}
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	before, after, found := strings.Cut(string(text), e.Old)
	if !found {
		return fmt.Errorf("%s no longer has %q: update the edit that looks for it", e.File, e.Old)
	}
	return os.WriteFile(to, []byte(before+e.New+after), 0o600)
}

// Build builds one of the module's programs, such as "./cmd/airpact", in dir, and returns its path.
func Build(dir string, edits []Edit, program string) (string, error) {
	path := filepath.Join(dir, filepath.Base(program))
	command, err := Go(dir, edits, "build", "-o", path, program)
	if err != nil {
		return "", err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", program, err, output)
	}
	return path, nil
}
