package node

// This file lays out an observer's folder, and reads it.

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/rules/charter"
)

// The names in an observer's folder, beside the charters and the data.
const (
	ObserverFile     = "observer.json"
	ObserverCardFile = "card.json"
	CredentialsDir   = "credentials"
	// FirstCredentialFile is made with the folder.
	FirstCredentialFile = CredentialsDir + "/first"
	observerKeyFile     = "observer.key"
)

// ObserverConfig is an observer's observer.json. Its fields are as in Config.
type ObserverConfig struct {
	Format        int    `json:"format"`
	ID            string `json:"id"`
	ListenAPI     string `json:"listen_api"`
	TLSCert       string `json:"tls_cert,omitempty"`
	TLSKey        string `json:"tls_key,omitempty"`
	RetentionDays uint16 `json:"retention_days,omitempty"`
}

func readObserverConfig(dir string) (*ObserverConfig, error) {
	var config ObserverConfig
	switch err := ReadJSON(filepath.Join(dir, ObserverFile), &config); {
	case errors.Is(err, os.ErrNotExist):
		return nil, fmt.Errorf("%s is not an observer's folder: it has no %s ('airpact observer init' makes one)", dir, ObserverFile)
	case err != nil:
		return nil, err
	case config.Format != ConfigFormat:
		return nil, fmt.Errorf("%s in %s has format %d; this release reads format %d", ObserverFile, dir, config.Format, ConfigFormat)
	}
	return &config, nil
}

// InitObserver fills a new folder with a key, a credential, the charters, and the card that an amendment admits.
// Unless its API is on loopback, it gets a certificate for that host too.
func InitObserver(dir, id, name, listenAPI string, charters Charters) error {
	card := charter.Observer{ID: id, Name: cmp.Or(name, id), Key: make([]byte, 32)}
	trial := charters.Present.Clone()
	trial.Observers = []charter.Observer{card}
	host, _, err := net.SplitHostPort(listenAPI)
	if err != nil || host == "" {
		return fmt.Errorf("the address %q is not HOST:PORT", listenAPI)
	}
	if found, _ := os.ReadDir(dir); len(found) > 0 {
		return fmt.Errorf("%s is not empty; choose another folder", dir)
	}
	if err := trial.Validate(); err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Join(dir, CredentialsDir), 0o700); err != nil {
		return err
	}
	config := ObserverConfig{Format: ConfigFormat, ID: id, ListenAPI: listenAPI}
	if !IsLoopback(host) {
		config.TLSCert, config.TLSKey = CertFile, CertKeyFile
		if _, err := NewCertificate(dir, id, host); err != nil {
			return err
		}
	}
	if card.Key, err = NewKey(filepath.Join(dir, observerKeyFile)); err != nil {
		return err
	}
	return errors.Join(
		charters.Write(dir), durable.WriteFile(filepath.Join(dir, FirstCredentialFile), []byte(rand.Text()+"\n")),
		WriteJSON(filepath.Join(dir, ObserverCardFile), card), WriteJSON(filepath.Join(dir, ObserverFile), config),
	)
}

// credentialFolder has one credential in each file. It is read for every call, so deleting a file revokes it at once.
type credentialFolder string

// minCredentialBytes keeps an empty file, or a word, from being a credential.
const minCredentialBytes = 26

func (dir credentialFolder) has(token string) bool {
	if len(token) < minCredentialBytes {
		return false
	}
	files, _ := os.ReadDir(string(dir)) // Without them, nobody is let in.
	return slices.ContainsFunc(files, func(file os.DirEntry) bool {
		text, _ := os.ReadFile(filepath.Join(string(dir), file.Name()))
		return subtle.ConstantTimeCompare(bytes.TrimSpace(text), []byte(token)) == 1
	})
}
