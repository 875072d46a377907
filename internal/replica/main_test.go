package replica_test

import (
	"testing"

	"github.com/airpact/airpact/internal/base/effort"
)

func TestMain(m *testing.M) { effort.RunWaiting(m) }
