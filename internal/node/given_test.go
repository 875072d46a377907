package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestARotationOutlastsReadOnlySettingsUntilTheyAreRenewed(t *testing.T) {
	o := Options{Dir: t.TempDir(), Settings: t.TempDir()}
	give := func(operator string) {
		require.NoError(t, (&Config{Format: ConfigFormat, Credentials: client.PoolCredentials{Operator: operator, Provider: "kept"}}).Write(o.Settings))
	}
	requireOperator := func(want string) {
		config, err := o.readConfig()
		require.NoError(t, err)
		require.Equal(t, client.PoolCredentials{Operator: want, Provider: "kept"}, config.Credentials)
	}
	give("leaked")
	for _, hash := range []string{"first", "second"} {
		require.NoError(t, o.saveRotation("operator", hash))
		requireOperator(hash)
	}
	give("third")
	requireOperator("third")

	require.NoError(t, o.saveRotation("operator", "fourth"))
	for _, rolledBackTo := range []string{"third", "leaked"} {
		give(rolledBackTo)
		requireOperator("fourth")
	}
}

func TestAnOverrideChangesOnlyTheSettingsThatItNames(t *testing.T) {
	o := Options{Dir: t.TempDir(), Settings: t.TempDir(), Override: `{"public_url": "https://dss.example/"}`}
	require.NoError(t, (&Config{Format: ConfigFormat, RetentionDays: 9}).Write(o.Settings))
	config, err := o.readConfig()
	require.NoError(t, err)
	require.NoError(t, config.checkBalancer())
	require.Equal(t, &Config{Format: ConfigFormat, RetentionDays: 9, PublicURL: "https://dss.example"}, config)

	for override, why := range map[string]string{
		`{"name": "other"}`:                       "cannot change",
		`{"credentials": {"operator": "mine"}}`:   "cannot change",
		`{"retention": 3}`:                        "unknown field",
		`{"idle_timeout_s": -1}`:                  "idle_timeout_s",
		`{"public_url": "http://dss.example"}`:    "public_url",
		`{"public_url": "https://dss.example/a"}`: "public_url",
		`{"public_url": "https://a@dss.example"}`: "public_url",
	} {
		o.Override = override
		if config, err = o.readConfig(); err == nil {
			err = config.checkBalancer()
		}
		require.ErrorContains(t, err, why, override)
	}
}
