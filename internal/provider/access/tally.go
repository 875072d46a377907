package access

import (
	"encoding/hex"
	"encoding/json"
	"strings"

	"github.com/airpact/airpact/internal/provider/secret"
)

// Tally counts a backup's records that give or limit access.
type Tally struct {
	// Credentials leaves out those that are revoked. Operators counts those with settings of their own.
	Credentials, Operators int
	// OtherSecret says that the backup's book had another secret than the one given to Count.
	OtherSecret bool
}

// Count takes any record. It fails for one that a restore could not read.
func (t *Tally) Count(own *secret.Secret, key string, value []byte) error {
	switch {
	case key == settingsKey:
		var backedUp settings
		err := json.Unmarshal(value, &backedUp)
		check := own.Check()
		t.OtherSecret = backedUp.Secret != hex.EncodeToString(check[:])
		return err
	case strings.HasPrefix(key, credentialPrefix) && len(value) > 0:
		t.Credentials++
	case strings.HasPrefix(key, operatorPrefix):
		t.Operators++
	}
	_, _, err := Restorer{}.Distrust(key, value)
	return err
}
