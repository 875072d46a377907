package node

// This file gives a node that has moved its new addresses, and changes nothing else in its folder.
//
// Its provider's copy of that folder may be months old. Put over the node's own, it would take
// back the charter, the revocations and every setting that was edited on the machine since.

import (
	"errors"
	"fmt"
	"os"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/rules/charter"
)

// PlaceFile holds a Place. A node takes it in as it starts, and deletes it.
const PlaceFile = "place.json"

// Place is what a move changes.
type Place struct {
	Name        string `json:"name"`
	ListenAPI   string `json:"listen_api"`
	ListenPeers string `json:"listen_peers"`
	Zone        string `json:"zone,omitempty"`
	// KeepsCertificate leaves the node its own tls_cert and tls_key.
	KeepsCertificate bool   `json:"keeps_certificate,omitempty"`
	TLSCert          string `json:"tls_cert,omitempty"`
	TLSKey           string `json:"tls_key,omitempty"`
	// Charter lists the new addresses, for a node that was down when they changed. It is nil if a rival is to relay the move.
	Charter *charter.Charter `json:"charter,omitempty"`
}

// takePlace merges any PlaceFile in dir into the node's settings.
func takePlace(dir string, config *Config) error {
	var place Place
	switch err := ReadJSON(within(dir, PlaceFile), &place); {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case place.Name != config.Name:
		return fmt.Errorf("%s in %s is for %s, and this node is %s", PlaceFile, dir, place.Name, config.Name)
	case place.Zone == "" && config.Zone != "": // The old name could be false here, and with none the seats would not spread.
		return fmt.Errorf(`%s was in zone %s, and its move names none: set "zone" in %s, or delete it from %s`,
			config.Name, config.Zone, within(dir, PlaceFile), within(dir, ConfigFile))
	}
	if place.Charter != nil {
		if err := renewCharter(dir, place.Charter); err != nil {
			return err
		}
	}
	config.ListenAPI, config.ListenPeers, config.Zone = place.ListenAPI, place.ListenPeers, place.Zone
	if !place.KeepsCertificate {
		config.TLSCert, config.TLSKey = place.TLSCert, place.TLSKey
	}
	if err := config.Write(dir); err != nil {
		return err
	}
	return durable.Remove(within(dir, PlaceFile))
}

// renewCharter gives a node's folder a charter, unless it has one as new.
func renewCharter(dir string, c *charter.Charter) error {
	if err := c.Validate(); err != nil {
		return err
	}
	saved, err := ReadCharters(dir)
	if err != nil || saved.Present.Version >= c.Version {
		return err
	}
	return WriteJSON(within(dir, CharterFile), c)
}
