package node

// This file joins node.json to the settings that the provider's book holds.

import (
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/replica"
)

// checkedBook is the book's log as status and metrics show it: not ready while the node's settings are not the book's.
type checkedBook struct {
	*replica.Replica
	provider *provider.Provider
}

func (b checkedBook) Status() replica.Status {
	status := b.Replica.Status()
	if why := b.provider.Access.Unsettled(); why != nil && status.Ready {
		status.Ready, status.Waiting = false, "its settings: "+why.Message
		if why.Field != "" {
			status.Alarms = append(status.Alarms, replica.Alarm{Kind: "settings", Message: why.Message})
		}
	}
	return status
}

// saveCredential replaces a rotated credential in node.json by its successor's
// hash, so that the old one stays dead even if every copy of the book is lost.
func (n *node) saveCredential(role, hash string) {
	credential := n.config.Credentials.ByRole()[role]
	if err := n.options.saveRotation(role, *credential, hash); err != nil {
		n.log.Warn("cannot remove a rotated credential from "+ConfigFile+"; it no longer works all the same", "role", role, "error", err)
		return
	}
	*credential = hash // The next life starts from it.
}

// hideCredentials replaces the credentials that a node.json has in clear by their hashes.
func hideCredentials(dir string, config *Config) error {
	hashed := access.Hashed(config.Credentials)
	if hashed == config.Credentials {
		return nil
	}
	config.Credentials = hashed
	return config.Write(dir)
}
