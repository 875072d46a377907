package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rig/check"
)

func TestASearchMustShowEachServiceAreaAsItStood(t *testing.T) {
	during := func(sent, done int64, version, answer string) remoteCall {
		return remoteCall{sent: time.Unix(sent, 0), done: time.Unix(done, 0), version: version, answer: []byte(answer)}
	}
	for _, c := range []struct {
		name   string
		at     int64
		number int
		shown  string
		right  bool
	}{
		{"the version that stands", 15, 0, "first", true},
		{"the old version during a write", 21, 0, "first", true},
		{"the new version during a write", 21, 0, "second", true},
		{"nothing after the deletion", 35, 0, "", true},
		{"nothing while it stands", 21, 0, "", false},
		{"a version before it was sent", 15, 0, "second", false},
		{"a replaced version", 25, 0, "first", false},
		{"a deleted version", 35, 0, "second", false},
		{"two versions", 21, 0, "first second", false},
		{"an area of another place", 35, 1, "first", false},
	} {
		r := &remoteLoad{Load: &Load{recorder: check.NewRecorder()}, areas: make([]remotePlace, 1)}
		r.areas[0].writes = []remoteCall{during(10, 12, "first", "{}"), during(20, 22, "second", "{}"), during(30, 32, "", "{}")}
		var areas []string
		for version := range strings.FieldsSeq(c.shown) {
			areas = append(areas, fmt.Sprintf(`{"id":%q,"version":%q}`, r.standardID(c.number, 0), version))
		}
		r.searches = []remoteSearch{{remoteCall: during(c.at, c.at, "", `{"service_areas":[`+strings.Join(areas, ",")+`]}`)}}
		r.judge(new(measurement))
		require.Equal(t, c.right, check.Judge(r.recorder.History(), check.Options{}).OK(), c.name)
	}
}
