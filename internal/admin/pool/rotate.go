package pool

// This file replaces a provider's built-in credentials, and reuses its secret and its settings after the loss of its key.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/access"
)

// RotateCredential replaces the built-in credential of a role at every node, and in the
// provider's files. It needs only the provider's key, so after a failure it can be run again.
func (m *Member) RotateCredential(ctx context.Context, role string) error {
	token, rotation, err := m.newRotation(role)
	if err != nil {
		return err
	}
	// The passes of many flights take minutes. The old credential is refused from the start, so the new one is saved then.
	save := sync.OnceValue(func() error {
		return errors.Join(m.saveCredential(role, token), m.updateNodeFiles(role, rotation.Hash))
	})
	c, err := client.New(client.Config{URLs: m.URLs(), TLS: m.TLS(), OnAttempt: func(_ context.Context, a client.Attempt) {
		if answer, ok := errors.AsType[*client.Error](a.Err); ok && answer.Code == client.CodePassesPending {
			_ = save() // Its error is returned below.
		}
	}})
	if err != nil {
		return err
	}
	defer c.Close()
	unfinished := c.Rotate(ctx, rotation)
	if unfinished != nil && !errors.Is(unfinished, client.ErrPassesPending) {
		return fmt.Errorf("ask the nodes of %s: %w", m.ID, unfinished)
	}
	if err := save(); err != nil {
		return err
	}
	m.announce(ctx, token)
	if unfinished != nil {
		return fmt.Errorf("%w.\nThe new %s credential is in %s. The nodes replace the rest as soon as the pool takes their writes. "+
			"To be sure of that, run the same command until it succeeds", client.ErrPassesPending, role, m.Dir)
	}
	return nil
}

// newRotation returns a new token for a role, and the request that puts it in force.
func (m *Member) newRotation(role string) (token string, rotation client.Rotation, err error) {
	if m.Credentials.ByRole()[role] == nil {
		return "", rotation, fmt.Errorf("%q is no built-in credential: they are provider, operator and emergency", role)
	}
	first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	if err != nil {
		return "", rotation, err
	}
	key, err := node.ReadKey(filepath.Join(m.Dir, ProviderKeyFile))
	if err != nil {
		return "", rotation, err
	}
	token, rotation = access.NewRotation(first.Pool, m.ID, role, m.Secret, key)
	return token, rotation, nil
}

// saveCredential writes a role's token in the files that clients read.
func (m *Member) saveCredential(role, token string) error {
	*m.Credentials.ByRole()[role] = token
	return errors.Join(m.Save(), m.updatePoolFile(m.Dir), m.updatePoolFile(filepath.Dir(m.Dir)))
}

// updateNodeFiles gives a credential's hash to the nodes' folders here. Nodes that run elsewhere
// change only their own copies, and these are what a new book starts from once those are lost.
func (m *Member) updateNodeFiles(role, hash string) (failed error) {
	for _, n := range m.Nodes {
		dir := m.NodeDir(n.Name)
		if _, err := os.Stat(filepath.Join(dir, node.ConfigFile)); errors.Is(err, os.ErrNotExist) {
			continue
		}
		config, err := node.ReadConfig(dir)
		if err == nil {
			*config.Credentials.ByRole()[role] = hash
			err = config.Write(dir)
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

// announce shows a new token to each node that answers, which makes it catch up with the book.
func (m *Member) announce(ctx context.Context, token string) {
	for _, url := range m.URLs() {
		if c, err := client.New(client.Config{URLs: []string{url}, Token: token, TLS: m.TLS(), NoRetry: true}); err == nil {
			_ = c.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/charter"}, nil) // One that is down catches up when it returns.
			c.Close()
		}
	}
}

// updatePoolFile gives the provider's credentials to the pool.json in dir, if one is there and lists its nodes.
func (m *Member) updatePoolFile(dir string) error {
	described, err := client.ReadPool(filepath.Join(dir, File))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for i, p := range described.Providers {
		if p.ID == m.ID && len(p.Nodes) > 0 && filepath.Dir(p.Nodes[0].Dir) == m.Dir || dir == m.Dir {
			described.Providers[i].Credentials = m.Credentials
			return node.WriteJSON(filepath.Join(dir, File), described)
		}
	}
	return nil
}

// Former is what a provider that has lost its key keeps, so that its flights come back.
type Former struct {
	secret   []byte
	settings settings
	// ended keeps a backup from bringing back access that has ended since it was made.
	ended access.Ended
}

// ReadFormer reads the folder of a provider with this id, or of one of its nodes.
func ReadFormer(dir, id string) (Former, error) {
	if m, err := OpenMember(dir); err == nil && m.ID == id {
		ended, err := access.ReadEnded(m.nodeDirs()...)
		return Former{m.Secret, readSettings(m.nodeDirs()...), ended}, err
	}
	if config, err := node.ReadConfig(dir); err == nil && config.Provider == id {
		ended, err := access.ReadEnded(dir)
		return Former{config.Secret, readSettings(dir), ended}, err
	}
	return Former{}, fmt.Errorf("%s holds no readable %s or %s of %s", dir, memberFile, node.ConfigFile, id)
}
