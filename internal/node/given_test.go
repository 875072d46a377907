package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
)

func TestARotationOutlastsReadOnlySettingsUntilTheyAreRenewed(t *testing.T) {
	o := Options{Dir: t.TempDir(), Settings: t.TempDir()}
	with := func(operator string) client.PoolCredentials {
		return client.PoolCredentials{Operator: operator, Emergency: "kept", Provider: "kept too"}
	}
	give := func(operator string) {
		require.NoError(t, (&Config{Format: ConfigFormat, Credentials: with(operator)}).Write(o.Settings))
	}
	rotate := func(was, next string) {
		require.NoError(t, o.saveRotation("operator", access.Hashed(with(was)).Operator, access.Hashed(with(next)).Operator))
	}
	requireOperator := func(want string) {
		config, err := o.readConfig()
		require.NoError(t, err)
		require.Equal(t, access.Hashed(with(want)), config.Credentials)
	}
	give("leaked")
	rotate("leaked", "first")
	rotate("first", "second")
	requireOperator("second")
	give("third")
	requireOperator("third")

	rotate("third", "fourth")
	for _, rolledBackTo := range []string{"third", "first", "leaked"} {
		give(rolledBackTo)
		requireOperator("fourth")
	}
}
