package provider

import "github.com/airpact/airpact/internal/rules/index"

// ReadFirstSeal is one step of a filing. An earlier step would notice a book that had stopped before it.
func ReadFirstSeal(p *Provider) error {
	_, err := p.firstSeal("acme", index.ID{1})
	return err
}
